find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
add_test(NAME upgrade COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/upgrade_test.py
                              $<TARGET_FILE:headroom>)
headroom_live(upgrade)
