headroom_module(audit hr_history hr_model hr_csv hr_journal hr_records)
