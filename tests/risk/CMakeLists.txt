headroom_test(risk hr_risk)
