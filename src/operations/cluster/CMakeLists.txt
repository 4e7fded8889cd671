headroom_module(cluster hr_directory hr_csv hr_frontend)
