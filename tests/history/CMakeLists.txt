headroom_test(history hr_history)
