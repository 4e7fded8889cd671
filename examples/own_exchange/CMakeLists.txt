# This folder also builds on its own, against an installed Headroom.
cmake_minimum_required(VERSION 3.25)
project(example_own_exchange LANGUAGES CXX)
if(NOT TARGET headroom::headroom)
    find_package(headroom 0.1 REQUIRED)
endif()
add_executable(example_own_exchange main.cpp)
target_link_libraries(example_own_exchange PRIVATE headroom::headroom)
