headroom_test(simulation hr_simulation)
add_test(NAME simulation_seeds COMMAND headroom simulate --seeds 600 --jobs 2)
set_tests_properties(simulation_seeds PROPERTIES PROCESSORS 2)
