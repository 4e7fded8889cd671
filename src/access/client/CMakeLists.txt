headroom_module(client hr_runtime hr_csv)
