# Three programs, so that they can run side by side.
foreach(name controls figures records)
    add_executable(test_operate_${name} ${name}_test.cpp floor.cpp)
    target_include_directories(test_operate_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(test_operate_${name} PRIVATE hr_operate hr_library hr_venue GTest::gmock
                          GTest::gtest_main)
    target_compile_definitions(test_operate_${name} PRIVATE PROGRAM="$<TARGET_FILE:headroom>")
    add_dependencies(test_operate_${name} headroom)
    add_test(NAME operate_${name} COMMAND test_operate_${name})
    headroom_live(operate_${name})
endforeach()
target_sources(test_operate_records PRIVATE archive_folder_test.cpp history_test.cpp trail_test.cpp)
target_compile_definitions(test_operate_controls PRIVATE PRICES_WANDER)
target_compile_definitions(test_operate_records PRIVATE PRICES_WANDER)
