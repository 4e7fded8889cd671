add_executable(experiment_fix_load load.cpp)
target_link_libraries(experiment_fix_load PRIVATE hr_fix)

find_package(OpenSSL REQUIRED)
add_executable(experiment_quickfix quickfix.cpp)
set_target_properties(experiment_quickfix PROPERTIES CXX_STANDARD 14)
target_compile_options(experiment_quickfix PRIVATE -Wno-deprecated)
target_link_libraries(experiment_quickfix PRIVATE quickfix OpenSSL::SSL Threads::Threads)
