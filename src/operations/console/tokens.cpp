#include "console/tokens.h"

#include "config/secrets.h"

namespace headroom::console {

Result<std::string> token_for(const config::ClusterFile& file, Access access) {
    const config::Path path =
        file.secrets_folder() / (access == Access::operate ? "operator.token" : "viewer.token");
    return config::create_secret(path)
        .and_then([&] { return config::read_secret(path); })
        .map([](const runtime::Secret& secret) { return config::hex_of(secret); });
}

Result<std::string> sign_in_link(const config::ClusterFile& file, Access access) {
    if (file.consoles == 0) return failure("{} sets consoles = 0", file.path.string());
    return token_for(file, access).map([&](const std::string& token) {
        return fmt::format("http://{}/#token={}", file.console_address().text(), token);
    });
}

Access Tokens::access_of(std::string_view token) const {
    const bool reads = config::is_same_secret(token, viewer);
    const bool operates = config::is_same_secret(token, operator_token);
    return operates ? Access::operate : reads ? Access::read : Access::none;
}

Result<Tokens> load_tokens(const config::ClusterFile& file) {
    return token_for(file, Access::read).and_then([&](const std::string& viewer) {
        return token_for(file, Access::operate).map([&](const std::string& operator_token) {
            return Tokens{viewer, operator_token};
        });
    });
}

}  // namespace headroom::console
