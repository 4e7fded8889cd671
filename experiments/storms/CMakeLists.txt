file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(experiment_storms ${sources})
target_link_libraries(experiment_storms PRIVATE hr_simulation hr_workload)
