find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
foreach(release IN ITEMS 4b40c14 A579be9 Bcb2ba6 1fbdca7 3fc5d14)
    string(TOLOWER upgrade_from_${release} name)
    add_test(NAME ${name} COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/upgrade_test.py
                                  $<TARGET_FILE:headroom> Release${release})
    headroom_live(${name})
endforeach()
add_test(NAME upgrade_of_adapters COMMAND Python3::Interpreter -B
         ${CMAKE_CURRENT_SOURCE_DIR}/upgrade_test.py $<TARGET_FILE:headroom> Adapters)
headroom_live(upgrade_of_adapters)
foreach(release IN ITEMS bcb2ba6 1fbdca7 3fc5d14)
    add_test(NAME upgrade_while_trading_${release} COMMAND Python3::Interpreter -B
             ${CMAKE_CURRENT_SOURCE_DIR}/running_test.py $<TARGET_FILE:headroom>
             $<TARGET_FILE:quickfix_venue> ${release}-running.tar.xz)
    headroom_live(upgrade_while_trading_${release})
endforeach()
foreach(release IN ITEMS 1fbdca7 3fc5d14)
    add_test(NAME upgrade_of_limits_${release} COMMAND Python3::Interpreter -B
             ${CMAKE_CURRENT_SOURCE_DIR}/limits_test.py $<TARGET_FILE:headroom>
             ${release}-limits.tar.xz)
    headroom_live(upgrade_of_limits_${release})
endforeach()
add_test(NAME upgrade_of_revisions COMMAND Python3::Interpreter -B
         ${CMAKE_CURRENT_SOURCE_DIR}/revisions_test.py $<TARGET_FILE:headroom>)
headroom_live(upgrade_of_revisions)
add_test(NAME added_venue COMMAND Python3::Interpreter -B
         ${CMAKE_CURRENT_SOURCE_DIR}/added_venue_test.py $<TARGET_FILE:headroom>
         $<TARGET_FILE:quickfix_venue>)
headroom_live(added_venue)
add_test(NAME added_shard COMMAND Python3::Interpreter -B
         ${CMAKE_CURRENT_SOURCE_DIR}/added_shard_test.py $<TARGET_FILE:headroom>
         $<TARGET_FILE:quickfix_venue>)
headroom_live(added_shard)
