headroom_module(world hr_protocol)
