headroom_test(disk hr_disk)
headroom_threaded(disk)
