pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET libzstd)
headroom_module(fix hr_fix_codec hr_frontend PkgConfig::XXHASH PkgConfig::ZSTD)
