find_package(nlohmann_json REQUIRED)
headroom_test(bench hr_bench nlohmann_json::nlohmann_json)
add_dependencies(test_bench headroom)
