#include "config/secrets.h"

#include <sodium.h>

#include "config/files.h"

namespace headroom::config {

std::string hex_of(Bytes bytes) {
    std::string hex(2 * bytes.size(), '\0');
    sodium_bin2hex(hex.data(), hex.size() + 1, bytes.data(), bytes.size());
    return hex;
}

Result<std::string> random_hex(std::size_t bytes) {
    if (sodium_init() < 0) return failure("libsodium failed to start");
    Buffer random(bytes);
    randombytes_buf(random.data(), random.size());
    return hex_of(random);
}

Result<> create_secret(const Path& path) {
    if (std::error_code ignored; std::filesystem::exists(path, ignored)) return {};
    return random_hex(sizeof(runtime::Secret)).and_then([&](const std::string& hex) {
        return replace_file(path, hex + "\n", Readers::owner);
    });
}

Result<std::string> read_private_file(const Path& path, std::size_t bytes_max) {
    auto text = read_file(path, bytes_max);
    if (!text) return text;
    using std::filesystem::perms;
    std::error_code ignored;
    const perms mode = std::filesystem::status(path, ignored).permissions();
    if ((mode & (perms::group_all | perms::others_all)) != perms::none) {
        return failure("{0}: other users have access to this secret; run `chmod 600 {0}`",
                       path.string());
    }
    return text;
}

Result<runtime::Secret> read_secret(const Path& path) {
    const auto text = read_private_file(path, 4096);
    if (!text) return tl::unexpected(text.error());
    runtime::Secret secret{};
    std::size_t size = 0;
    if (sodium_hex2bin(secret.data(), secret.size(), text->data(), text->size(), " \r\n", &size,
                       nullptr) != 0 ||
        size != secret.size()) {
        return failure("{}: a secret is {} hexadecimal digits", path.string(), 2 * secret.size());
    }
    return secret;
}

bool is_same_secret(std::string_view offered, std::string_view right) {
    return offered.size() == right.size() &&
           sodium_memcmp(offered.data(), right.data(), right.size()) == 0;
}

// The prefix keeps these apart from the handshake's proofs, which use the same key.
runtime::Secret derive_key(const runtime::Secret& secret, std::string_view purpose) {
    const std::string input = fmt::format("key for {}", purpose);
    runtime::Secret key{};
    crypto_auth(key.data(), reinterpret_cast<const std::uint8_t*>(input.data()), input.size(),
                secret.data());
    return key;
}

}  // namespace headroom::config
