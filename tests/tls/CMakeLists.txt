headroom_test(tls hr_config)
headroom_threaded(tls)
