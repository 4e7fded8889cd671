headroom_test(records hr_records)
