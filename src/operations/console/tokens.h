// The bearer tokens of the HTTP API, in the secrets folder: viewer.token, operator.token, and one
// for each operator's own login in operators/.
#pragma once

#include "config/cluster_file.h"

namespace headroom::console {

enum class Access : std::uint8_t { none, read, operate };

struct Caller {
    Access access = Access::none;
    std::string login;  // Empty for the two shared tokens.
};

// These two create the token if it is missing.
Result<std::string> token_for(const config::ClusterFile& file, Access access);
Result<std::string> token_of_login(const config::ClusterFile& file, const std::string& login);
bool has_login(const config::ClusterFile& file, std::string_view login);
bool has_logins(const config::ClusterFile& file);
// Tokens are files of the console's machine. Any other can neither make one nor know of the logins.
Result<> check_is_consoles_machine(const config::ClusterFile& file);
// The token is in the fragment, which a browser never sends.
Result<std::string> sign_in_link(const config::ClusterFile& file, const std::string& token);
Result<std::string> sign_in_link(const config::ClusterFile& file, Access access);

struct Tokens {
    std::string viewer;
    std::string operator_token;

    // Takes as long whichever digits are right. A login's file is read each time, so deleting it
    // ends the login at once.
    [[nodiscard]] Caller caller_of(const config::ClusterFile& file, std::string_view token) const;
};
Result<Tokens> load_tokens(const config::ClusterFile& file);

}  // namespace headroom::console
