headroom_test(frontend hr_fix_venue)
headroom_threaded(frontend)
target_compile_definitions(test_frontend PRIVATE SOURCE_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}")
