pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET libzstd)
headroom_module(broker hr_journal hr_venue PkgConfig::XXHASH PkgConfig::ZSTD)
