pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)
headroom_module(journal hr_protocol PkgConfig::XXHASH)
