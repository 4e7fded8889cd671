headroom_test(base hr_base)
