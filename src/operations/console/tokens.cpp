#include "console/tokens.h"

#include "config/secrets.h"
#include "config/serving.h"

namespace headroom::console {

namespace {

constexpr std::size_t login_bytes_max = 40;

config::Path logins_folder(const config::ClusterFile& file) {
    return file.secrets_folder() / "operators";
}

// In lower case only, so that no two logins look like one person's.
bool is_login(std::string_view name) {
    return !name.empty() && name.size() <= login_bytes_max &&
           name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_") ==
               std::string_view::npos;
}

config::Path path_of(const config::ClusterFile& file, std::string_view login) {
    return logins_folder(file) / fmt::format("{}.token", login);
}

Result<std::string> read_token(const config::Path& path) {
    return config::read_secret(path).map(
        [](const runtime::Secret& secret) { return config::hex_of(secret); });
}

Result<std::string> make_token(const config::Path& path) {
    return config::create_secret(path).and_then([&] { return read_token(path); });
}

}  // namespace

Result<std::string> token_for(const config::ClusterFile& file, Access access) {
    return make_token(file.secrets_folder() /
                      (access == Access::operate ? "operator.token" : "viewer.token"));
}

Result<std::string> token_of_login(const config::ClusterFile& file, const std::string& login) {
    if (!is_login(login)) {
        return failure("a login is 1 to {} lower-case letters, digits, '-' or '_'",
                       login_bytes_max);
    }
    return make_token(path_of(file, login)).map([&](const std::string& secret) {
        return login + "." + secret;
    });
}

bool has_login(const config::ClusterFile& file, std::string_view login) {
    return is_login(login) && read_token(path_of(file, login));
}

Result<> check_is_consoles_machine(const config::ClusterFile& file) {
    if (file.consoles == 0) return failure("{} sets consoles = 0", file.path.string());
    std::error_code error;
    if (std::filesystem::exists(file.lock_file("console:0"), error)) return {};
    return failure("no console has run from {}; give this command on the console's machine, {}",
                   file.data_folder.string(), file.host_of("console:0"));
}

// The folder outlasts the last login, so deleting them all gives the shared token nothing back.
bool has_logins(const config::ClusterFile& file) {
    std::error_code error;
    return std::filesystem::exists(logins_folder(file), error) || error;
}

Result<std::string> sign_in_link(const config::ClusterFile& file, const std::string& token) {
    if (file.consoles == 0) return failure("{} sets consoles = 0", file.path.string());
    return fmt::format("{}#token={}", config::console_url(file), token);
}

Result<std::string> sign_in_link(const config::ClusterFile& file, Access access) {
    return token_for(file, access).and_then([&](const std::string& token) {
        return sign_in_link(file, token);
    });
}

Caller Tokens::caller_of(const config::ClusterFile& file, std::string_view token) const {
    if (const std::size_t dot = token.find('.'); dot != std::string_view::npos) {
        const std::string_view login = token.substr(0, dot);
        if (!is_login(login)) return {};
        const auto right = read_token(path_of(file, login));
        if (!right || !config::is_same_secret(token.substr(dot + 1), *right)) return {};
        return {Access::operate, std::string(login)};
    }
    const bool reads = config::is_same_secret(token, viewer);
    const bool operates = config::is_same_secret(token, operator_token);
    return {operates ? Access::operate : reads ? Access::read : Access::none};
}

Result<Tokens> load_tokens(const config::ClusterFile& file) {
    return token_for(file, Access::read).and_then([&](const std::string& viewer) {
        return token_for(file, Access::operate).map([&](const std::string& operator_token) {
            return Tokens{viewer, operator_token};
        });
    });
}

}  // namespace headroom::console
