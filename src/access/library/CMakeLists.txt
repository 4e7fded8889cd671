headroom_module(library hr_gateway hr_lookup hr_directory hr_csv)
