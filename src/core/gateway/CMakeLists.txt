headroom_module(gateway hr_protocol hr_records hr_model hr_prices hr_journal)
