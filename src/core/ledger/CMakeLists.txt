headroom_module(ledger hr_protocol hr_records hr_model hr_prices hr_journal)
