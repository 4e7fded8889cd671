headroom_test(journal hr_journal hr_world)
