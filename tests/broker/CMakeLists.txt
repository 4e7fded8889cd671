headroom_test(broker hr_fix_venue hr_ledger)
target_compile_definitions(test_broker PRIVATE V1_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}/v1")
# For failing_files_test.cpp.
foreach(call IN ITEMS fchmod fdatasync fsync lstat mkostemp open read rename write)
    target_link_options(test_broker PRIVATE LINKER:--wrap=${call})
endforeach()
headroom_parts(broker 2)
