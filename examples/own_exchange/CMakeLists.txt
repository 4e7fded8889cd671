add_executable(example_own_exchange main.cpp)
target_link_libraries(example_own_exchange PRIVATE headroom::headroom)
