# This folder also builds on its own, against an installed Headroom.
cmake_minimum_required(VERSION 3.25)
project(example_paper_venue LANGUAGES CXX)
if(NOT TARGET headroom::headroom)
    find_package(headroom 0.1 REQUIRED)
endif()
add_executable(example_paper_venue main.cpp)
target_link_libraries(example_paper_venue PRIVATE headroom::headroom)
