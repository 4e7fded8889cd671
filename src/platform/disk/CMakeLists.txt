headroom_module(disk hr_base)
