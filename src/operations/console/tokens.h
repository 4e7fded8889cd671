// The two bearer tokens of the HTTP API: viewer.token and operator.token in the secrets folder.
#pragma once

#include "config/cluster_file.h"

namespace headroom::console {

enum class Access : std::uint8_t { none, read, operate };

// Creates the token if it is missing.
Result<std::string> token_for(const config::ClusterFile& file, Access access);
// The token is in the fragment, which a browser never sends.
Result<std::string> sign_in_link(const config::ClusterFile& file, Access access);

struct Tokens {
    std::string viewer;
    std::string operator_token;

    // Takes as long whichever digits are right.
    [[nodiscard]] Access access_of(std::string_view token) const;
};
Result<Tokens> load_tokens(const config::ClusterFile& file);

}  // namespace headroom::console
