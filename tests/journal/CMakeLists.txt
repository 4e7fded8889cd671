headroom_test(journal hr_broker hr_world)
