headroom_test(ledger hr_ledger)
