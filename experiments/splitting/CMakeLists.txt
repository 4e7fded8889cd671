file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(experiment_splitting ${sources})
target_link_libraries(experiment_splitting PRIVATE hr_simulation hr_workload)
target_include_directories(experiment_splitting PRIVATE ${PROJECT_SOURCE_DIR}/tests)
