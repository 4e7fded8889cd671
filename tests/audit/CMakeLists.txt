headroom_test(audit hr_audit)
headroom_threaded(audit)
target_compile_definitions(test_audit PRIVATE V1_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}/v1")
