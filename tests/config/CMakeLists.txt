headroom_test(config hr_config)
