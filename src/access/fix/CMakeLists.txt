pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)
headroom_module(fix hr_fix_codec hr_frontend PkgConfig::XXHASH)
