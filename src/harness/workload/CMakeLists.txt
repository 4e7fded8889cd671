headroom_module(workload hr_csv hr_model hr_protocol)
