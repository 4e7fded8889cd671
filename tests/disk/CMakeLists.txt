headroom_test(disk hr_disk)
headroom_threaded(disk)
target_link_options(test_disk PRIVATE -Wl,--wrap=fsync,--wrap=fdatasync)
