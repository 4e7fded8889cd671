pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)
headroom_module(broker hr_venue PkgConfig::XXHASH)
