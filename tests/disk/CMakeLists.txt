headroom_test(disk hr_disk)
