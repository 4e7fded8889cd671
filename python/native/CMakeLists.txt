# headroom._native. It is not linked with libheadroom: the package loads the one that it is told to.
find_package(Python3 3.10 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 2.10 CONFIG REQUIRED)

Python3_add_library(headroom_python MODULE WITH_SOABI module.cpp)
target_link_libraries(headroom_python PRIVATE pybind11::headers)
target_include_directories(headroom_python PRIVATE ${PROJECT_SOURCE_DIR}/include)
set_target_properties(headroom_python PROPERTIES
    OUTPUT_NAME _native
    CXX_VISIBILITY_PRESET hidden
    LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/headroom-python)
# A checkout's package is of use only with both.
add_dependencies(headroom_shared headroom_python)

set(package_folder lib/python3/dist-packages/headroom)
install(TARGETS headroom_python DESTINATION ${package_folder} COMPONENT library)
install(DIRECTORY ../headroom/ DESTINATION ${package_folder} COMPONENT library
        PATTERN __pycache__ EXCLUDE)
