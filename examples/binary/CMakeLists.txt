# This folder also builds on its own, against an installed Headroom.
cmake_minimum_required(VERSION 3.25)
project(example_binary LANGUAGES CXX)
if(NOT TARGET headroom::headroom)
    find_package(headroom 0.1 REQUIRED)
endif()
add_executable(example_binary main.cpp)
target_link_libraries(example_binary PRIVATE headroom::headroom)
