headroom_test(sim_world hr_sim)
