headroom_module(lookup hr_archive hr_records hr_journal hr_runtime)
