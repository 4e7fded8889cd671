pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(LZ4 REQUIRED IMPORTED_TARGET liblz4)
headroom_module(fix hr_fix_codec hr_frontend PkgConfig::XXHASH PkgConfig::LZ4)
