headroom_module(stream hr_archive)
