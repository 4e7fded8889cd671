headroom_test(frontend hr_fix)
