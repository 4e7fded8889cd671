headroom_test(broker hr_fix_venue)
target_compile_definitions(test_broker PRIVATE V1_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}/v1")
