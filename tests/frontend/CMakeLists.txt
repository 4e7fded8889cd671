headroom_test(frontend hr_fix_venue)
headroom_parts(frontend 6)
headroom_threaded(${frontend_parts})
target_compile_definitions(test_frontend PRIVATE SOURCE_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}")
