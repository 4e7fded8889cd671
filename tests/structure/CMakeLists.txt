foreach(rule layers pure_core instrument_tables)
    add_test(NAME ${rule} COMMAND ${CMAKE_COMMAND} -P ${CMAKE_CURRENT_SOURCE_DIR}/${rule}.cmake
             WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
endforeach()
