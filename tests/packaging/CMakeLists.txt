add_test(NAME packaging COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check ${PROJECT_SOURCE_DIR}
                                ${PROJECT_BINARY_DIR})
