add_executable(example_binary main.cpp)
target_link_libraries(example_binary PRIVATE headroom::headroom)
