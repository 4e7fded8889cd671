headroom_module(venue hr_prices hr_model)
