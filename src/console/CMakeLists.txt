headroom_module(console hr_operate)
