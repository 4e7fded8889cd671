headroom_test(gateway hr_gateway)
headroom_threaded(gateway)
