headroom_module(base fmt::fmt Boost::headers Threads::Threads)
target_include_directories(hr_base PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
