headroom_test(audit hr_audit)
headroom_threaded(audit)
