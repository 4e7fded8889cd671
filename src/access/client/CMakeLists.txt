headroom_module(client hr_lookup hr_runtime hr_csv)
