headroom_module(standalone hr_fix hr_lookup hr_library hr_config)
