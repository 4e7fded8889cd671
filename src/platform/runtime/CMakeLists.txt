find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(SODIUM REQUIRED libsodium)
pkg_check_modules(LZ4 REQUIRED liblz4)
headroom_module(runtime hr_history spdlog::spdlog ${SODIUM_LIBRARIES} ${LZ4_LIBRARIES}
                OpenSSL::SSL OpenSSL::Crypto)
# In a batch it gets -Wsubobject-linkage.
set_source_files_properties(stream.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
