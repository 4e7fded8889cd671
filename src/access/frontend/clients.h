// The clients file: who may log in to a standalone gateway, and what each may trade.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace headroom::frontend {

struct Credentials {
    std::string name;
    std::string secret;
    std::vector<std::string> accounts;  // "*" stands for all.
    std::vector<std::string> desks;
    bool cancel_on_disconnect = false;  // For all its orders but the good-till-cancelled.
};

// Errors name the file, the line and the cause.
Result<std::vector<Credentials>> parse_clients(std::string_view text, const std::string& source);
// Also refuses a file that other users can read.
Result<std::vector<Credentials>> load_clients(const std::filesystem::path& path);
// Unless the file exists, writes it with mode 0600 and one client, "default", that may trade all.
Result<> create_clients_file(const std::filesystem::path& path);

}  // namespace headroom::frontend
