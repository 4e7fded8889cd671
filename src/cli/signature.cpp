#include "cli/signature.h"

#include <pwd.h>
#include <unistd.h>

#include "console/tokens.h"

namespace headroom::cli {

// Once operators have logins, a name that was only typed must not pass for one of theirs.
std::string signature(const config::ClusterFile& file, const std::string& who) {
    const passwd* entry = getpwuid(getuid());
    std::string user = entry != nullptr ? entry->pw_name : fmt::format("user {}", getuid());
    if (who.empty()) return user;
    const bool cant_tell = file.consoles != 0 && !console::check_is_consoles_machine(file);
    return cant_tell || console::has_logins(file) ? who + " via " + user : who;
}

}  // namespace headroom::cli
