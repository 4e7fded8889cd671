headroom_test(history hr_history)
headroom_threaded(history)
