headroom_test(cluster hr_node)
add_dependencies(test_cluster headroom)
headroom_live(cluster)
