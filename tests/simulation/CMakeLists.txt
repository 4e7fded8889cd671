headroom_test(simulation hr_simulation hr_stream)
headroom_parts(simulation 16)
add_test(NAME simulation_seeds COMMAND headroom simulate --seeds 600 --jobs 8)
set_tests_properties(simulation_seeds PROPERTIES PROCESSORS 8 COST 100)
add_test(NAME simulation_venue_seeds COMMAND headroom simulate --seed 4000000001 --seeds 120 --jobs 8)
add_test(NAME simulation_adapter_venue_seeds
         COMMAND headroom simulate --seed 6000000001 --seeds 60 --jobs 8)
add_test(NAME simulation_adapter_tick_seeds
         COMMAND headroom simulate --seed 5500000001 --seeds 48 --jobs 8)
set_tests_properties(simulation_venue_seeds simulation_adapter_venue_seeds
                     simulation_adapter_tick_seeds
                     PROPERTIES PROCESSORS 8 COST 40)
add_test(NAME simulation_cash_seeds COMMAND headroom simulate --seed 2699999981 --seeds 40 --jobs 2)
add_test(NAME simulation_clearer_seeds
         COMMAND headroom simulate --seed 3000000001 --seeds 60 --jobs 8)
set_tests_properties(simulation_clearer_seeds PROPERTIES PROCESSORS 8 COST 20)
add_test(NAME simulation_adapter_seeds
         COMMAND headroom simulate --seed 5000000001 --seeds 200 --jobs 8)
set_tests_properties(simulation_adapter_seeds PROPERTIES PROCESSORS 8 COST 60)
add_test(NAME simulation_moving_seeds COMMAND headroom simulate --seed 700000001 --seeds 120 --jobs 8)
add_test(NAME simulation_adapter_moving_seeds
         COMMAND headroom simulate --seed 6700000001 --seeds 40 --jobs 8)
set_tests_properties(simulation_moving_seeds simulation_adapter_moving_seeds
                     PROPERTIES PROCESSORS 8 COST 40)
