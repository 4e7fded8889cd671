headroom_test(venue hr_venue)
