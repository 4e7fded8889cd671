# QuickFIX's headers have dynamic exception specifications, which C++17 removed.
find_library(QUICKFIX quickfix REQUIRED)
add_library(hr_fix_engine STATIC engine/engine.cpp)
set_target_properties(hr_fix_engine PROPERTIES CXX_STANDARD 14)
target_compile_options(hr_fix_engine PRIVATE -Wno-deprecated)
target_include_directories(hr_fix_engine PUBLIC ${PROJECT_SOURCE_DIR}/src/access)
target_link_libraries(hr_fix_engine PUBLIC ${QUICKFIX})

pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)
headroom_module(fix hr_frontend hr_fix_engine PkgConfig::XXHASH)
