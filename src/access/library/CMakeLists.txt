headroom_module(library hr_gateway hr_directory hr_csv)
