headroom_test(runtime hr_runtime)
headroom_threaded(runtime)
