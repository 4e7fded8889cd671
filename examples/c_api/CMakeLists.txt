add_executable(example_c_api main.c)
target_link_libraries(example_c_api PRIVATE headroom::headroom)
