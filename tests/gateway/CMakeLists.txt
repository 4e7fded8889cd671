headroom_test(gateway hr_gateway)
