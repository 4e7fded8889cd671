headroom_module(records hr_protocol)
target_sources(hr_records PRIVATE v1/upgrade.cpp v2/upgrade.cpp)
