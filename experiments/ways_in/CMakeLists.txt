file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(ways_in ${sources})
target_link_libraries(ways_in PRIVATE hr_fix hr_library)
