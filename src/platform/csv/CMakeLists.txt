pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET libzstd)
find_library(LIBCSV csv REQUIRED)
headroom_module(csv hr_protocol PkgConfig::ZSTD ${LIBCSV})
