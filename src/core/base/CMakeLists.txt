headroom_module(base fmt::fmt Boost::headers Threads::Threads)
foreach(root include src src/core src/platform src/access src/operations src/harness)
    target_include_directories(hr_base PUBLIC ${PROJECT_SOURCE_DIR}/${root})
endforeach()
