headroom_test(workload hr_workload)
headroom_threaded(workload)
