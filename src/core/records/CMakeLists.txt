headroom_module(records hr_protocol)
