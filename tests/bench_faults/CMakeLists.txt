find_package(nlohmann_json REQUIRED)
headroom_test(bench_faults hr_base nlohmann_json::nlohmann_json)
add_dependencies(test_bench_faults headroom)
