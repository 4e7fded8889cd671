headroom_module(lookup hr_records hr_journal hr_runtime)
