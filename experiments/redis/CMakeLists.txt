find_package(nlohmann_json REQUIRED)
pkg_check_modules(hiredis REQUIRED IMPORTED_TARGET hiredis)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(experiment_redis ${sources})
target_link_libraries(experiment_redis PRIVATE hr_bench PkgConfig::hiredis
                      nlohmann_json::nlohmann_json)
add_test(NAME experiment_redis COMMAND experiment_redis --gateways 2 --shards 2 --accounts 200
                                       --rate 4000 --seconds 1)
set_tests_properties(experiment_redis PROPERTIES PROCESSORS 4 RESOURCE_LOCK cores)
