// How to reach a FIX venue. See docs/venues.md.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "base/units.h"
#include "headroom/adapter.h"
#include "runtime/address.h"
#include "runtime/tls.h"

namespace headroom::fix_venue {

struct SessionSettings {
    std::string name;  // Its table in the file.
    runtime::Address address;
    std::optional<runtime::TlsContext> tls;
    std::string sender;
    std::string target;
    std::string username;
    std::string password;
    std::chrono::seconds heartbeat{30};
    bool reset_on_logon = false;
    bool is_drop_copy = false;
    std::vector<std::int64_t> resets_s;  // Since 1970, for each day from a week ago on.
};

struct VenueFile {
    SessionSettings orders;
    SessionSettings drop_copy;
    Price price_step{10'000};  // A market order's collar is rounded inwards to a multiple of it.
    bool asks_for_open_orders = true;
    adapter::DropCopy sharing = adapter::DropCopy::unstated;
    std::vector<std::string> whole_symbols;  // Futures whose names only look like a root and month.
};

// It holds passwords, so it is refused if other users have access to it. It sets TZ for a
// moment, so call it before any thread that reads the environment.
Result<VenueFile> load_venue_file(const std::filesystem::path& path);

}  // namespace headroom::fix_venue
