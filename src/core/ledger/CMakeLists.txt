headroom_module(ledger hr_protocol hr_records hr_model hr_prices hr_journal)
target_sources(hr_ledger PRIVATE v1/restore.cpp)
