add_executable(sharing_cores main.cpp)
target_link_libraries(sharing_cores PRIVATE hr_bench)
