headroom_test(runtime hr_runtime)
