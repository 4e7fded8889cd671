file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(experiment_storms ${sources})
target_link_libraries(experiment_storms PRIVATE hr_simulation hr_workload)
# Between them, these two have every kind of move.
foreach(seed 1 3)
    add_test(NAME hostile_${seed}
             COMMAND experiment_storms --workload hostile --seed ${seed} --seconds 5 --accounts 50
                     --rate 5000 --tick-rate 5000 --gateways 3 --risk-cores 16)
    set_tests_properties(hostile_${seed} PROPERTIES PASS_REGULAR_EXPRESSION "violations 0 ")
endforeach()
