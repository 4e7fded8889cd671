file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(headroom ${sources})
set_source_files_properties(main.cpp PROPERTIES
                            COMPILE_DEFINITIONS HEADROOM_VERSION="${PROJECT_VERSION}")
target_link_libraries(headroom PRIVATE
    hr_audit
    hr_bench
    hr_frontend
    hr_node
    hr_simulation
)
