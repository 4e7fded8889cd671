# This folder also builds on its own. It needs QuickFIX, and nothing of Headroom.
cmake_minimum_required(VERSION 3.25)
project(example_fix LANGUAGES CXX)
find_package(Threads REQUIRED)
add_executable(example_fix main.cpp)
set_target_properties(example_fix PROPERTIES CXX_STANDARD 14)
target_compile_options(example_fix PRIVATE -Wno-deprecated)
target_link_libraries(example_fix PRIVATE quickfix Threads::Threads)
