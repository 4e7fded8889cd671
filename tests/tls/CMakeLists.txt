headroom_test(tls hr_frontend)
headroom_threaded(tls)

# The sanitizers see the stream, the nodes' links and the doorman through the program above.
if(NOT HEADROOM_SANITIZE)
    find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
    add_test(NAME tls_machines COMMAND Python3::Interpreter -B
             ${CMAKE_CURRENT_SOURCE_DIR}/machines_test.py ${PROJECT_BINARY_DIR})
    set_tests_properties(tls_machines PROPERTIES SKIP_RETURN_CODE 77)
    headroom_live(tls_machines)
endif()
