pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
add_executable(experiment_slow_clients main.cpp)
target_link_libraries(experiment_slow_clients PRIVATE hr_console PkgConfig::httplib)
