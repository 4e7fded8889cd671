headroom_module(audit hr_history hr_model hr_csv)
