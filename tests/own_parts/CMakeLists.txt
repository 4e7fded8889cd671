headroom_test(own_parts hr_node hr_publish hr_fix quickfix_initiator)
target_compile_definitions(test_own_parts PRIVATE SOURCE_FOLDER="${PROJECT_SOURCE_DIR}")
add_dependencies(test_own_parts headroom)
headroom_live(own_parts)

# Python can't load a library that was built with sanitizers.
if(NOT HEADROOM_SANITIZE)
    find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
    add_test(NAME installed COMMAND Python3::Interpreter -B
             ${CMAKE_CURRENT_SOURCE_DIR}/installed_test.py ${PROJECT_BINARY_DIR})
    headroom_live(installed)
endif()
