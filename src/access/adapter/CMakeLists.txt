headroom_module(adapter hr_broker hr_csv hr_directory)
