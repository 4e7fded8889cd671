headroom_test(broker hr_fix_venue)
