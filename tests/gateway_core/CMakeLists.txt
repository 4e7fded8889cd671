headroom_test(gateway_core hr_simulation)
headroom_parts(gateway_core 2)
headroom_threaded(${gateway_core_parts})
