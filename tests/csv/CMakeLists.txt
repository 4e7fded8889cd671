headroom_test(csv hr_csv)
