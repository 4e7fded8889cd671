pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
headroom_module(history hr_protocol PkgConfig::zstd)
