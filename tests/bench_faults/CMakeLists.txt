find_package(nlohmann_json REQUIRED)
headroom_test(bench_faults hr_cluster nlohmann_json::nlohmann_json)
add_dependencies(test_bench_faults headroom)
headroom_live(bench_faults)
# Its deadlines allow for one slow disk, but other tests can stall the one that all keepers share.
set_tests_properties(bench_faults PROPERTIES RUN_SERIAL ON)
