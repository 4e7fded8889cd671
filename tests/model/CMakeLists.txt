headroom_test(model hr_model)
