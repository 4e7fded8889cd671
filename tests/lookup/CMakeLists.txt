headroom_test(lookup hr_lookup hr_simulation)
