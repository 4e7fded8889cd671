headroom_test(cli hr_config)
target_compile_definitions(test_cli PRIVATE PROGRAM="$<TARGET_FILE:headroom>")
add_dependencies(test_cli headroom)
