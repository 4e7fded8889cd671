# Real clients against a live cluster, in programs that can run side by side.
add_library(quickfix_initiator STATIC initiator.cpp)
set_target_properties(quickfix_initiator PROPERTIES CXX_STANDARD 14)
target_compile_options(quickfix_initiator PRIVATE -Wno-deprecated)
target_include_directories(quickfix_initiator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(quickfix_initiator PUBLIC quickfix Threads::Threads)

foreach(name binary_live credit_live embedding fix_live quickfix_heard terms_live examples)
    add_executable(test_${name} ${name}_test.cpp)
    target_link_libraries(test_${name} PRIVATE hr_cluster hr_fix hr_library hr_operate hr_venue quickfix_initiator
                          GTest::gmock GTest::gtest_main)
    target_compile_definitions(test_${name} PRIVATE SOURCE_FOLDER="${PROJECT_SOURCE_DIR}"
                               BUILD_FOLDER="${PROJECT_BINARY_DIR}" SANITIZERS="${HEADROOM_SANITIZE}")
    add_dependencies(test_${name} headroom)
    add_test(NAME ${name} COMMAND test_${name})
    headroom_live(${name})
endforeach()
add_dependencies(test_examples example_embedded example_own_exchange example_c_api example_binary
                 example_fix)
