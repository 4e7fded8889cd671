headroom_test(risk hr_risk)
headroom_threaded(risk)
