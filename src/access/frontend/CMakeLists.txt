pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)
headroom_module(frontend hr_client hr_config PkgConfig::XXHASH)
