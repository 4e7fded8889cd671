headroom_test(world hr_world)
