headroom_test(ledger_split hr_ledger hr_world)
