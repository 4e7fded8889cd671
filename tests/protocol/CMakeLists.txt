headroom_test(protocol hr_protocol)
