headroom_test(lookup hr_lookup)
