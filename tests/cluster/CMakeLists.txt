headroom_test(cluster hr_node)
target_compile_definitions(test_cluster PRIVATE SOURCE_FOLDER="${PROJECT_SOURCE_DIR}")
add_dependencies(test_cluster headroom example_fix)
headroom_live(cluster)
