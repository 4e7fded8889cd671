headroom_test(config hr_config)
foreach(call IN ITEMS open lstat mkostemp read write fchmod fsync link rename)
    target_link_options(test_config PRIVATE -Wl,--wrap=${call})
endforeach()
