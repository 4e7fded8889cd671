# An instrument's id carries a generation, so a table that went by the whole id would work until a
# place is first taken again, and then be read far past its end.
cmake_minimum_required(VERSION 3.25)

file(GLOB_RECURSE sources RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} src/*.h src/*.cpp)
# The harness plays single days.
list(FILTER sources EXCLUDE REGEX "^src/harness/")
foreach(file IN LISTS sources)
    file(STRINGS ${file} lines REGEX "\\[raw\\([a-z_.>-]*(instrument|underlying)\\)\\]")
    foreach(line IN LISTS lines)
        message(SEND_ERROR "${file} needs index_of() in place of raw(): ${line}")
    endforeach()
endforeach()
