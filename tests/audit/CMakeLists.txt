headroom_test(audit hr_audit)
