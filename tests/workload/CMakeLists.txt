headroom_test(workload hr_workload)
