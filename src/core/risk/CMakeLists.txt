headroom_module(risk hr_model hr_protocol)
