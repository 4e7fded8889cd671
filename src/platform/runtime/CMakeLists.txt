find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(SODIUM REQUIRED libsodium)
headroom_module(runtime hr_history spdlog::spdlog ${SODIUM_LIBRARIES} OpenSSL::SSL OpenSSL::Crypto)
