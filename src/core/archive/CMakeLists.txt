pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET libzstd)
headroom_module(archive hr_journal hr_records PkgConfig::ZSTD)
