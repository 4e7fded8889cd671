headroom_module(cluster hr_archive hr_directory hr_csv hr_frontend)
