headroom_module(prices hr_protocol)
