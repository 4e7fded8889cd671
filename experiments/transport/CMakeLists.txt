add_executable(experiment_transport main.cpp)
target_include_directories(experiment_transport PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(experiment_transport PRIVATE hr_runtime)

add_executable(experiment_windows windows.cpp)
target_include_directories(experiment_windows PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(experiment_windows PRIVATE hr_runtime)

add_executable(experiment_tls tls.cpp)
target_include_directories(experiment_tls PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(experiment_tls PRIVATE hr_config)
