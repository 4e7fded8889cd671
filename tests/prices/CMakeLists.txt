headroom_test(prices hr_venue hr_world)
