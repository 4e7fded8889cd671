headroom_test(frontend hr_fix)
headroom_threaded(frontend)
