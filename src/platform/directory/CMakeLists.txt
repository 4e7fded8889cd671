pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
headroom_module(directory hr_config hr_journal)
target_link_libraries(hr_directory PRIVATE PkgConfig::httplib)
