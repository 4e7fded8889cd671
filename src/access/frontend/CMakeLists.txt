headroom_module(frontend hr_client hr_config)
