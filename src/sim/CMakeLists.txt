headroom_module(sim hr_protocol)
