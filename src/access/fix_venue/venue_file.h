// How to reach a FIX venue. See docs/venues.md.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "base/units.h"
#include "fix_venue/hours.h"
#include "frontend/listings.h"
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
    Hours hours;
    bool is_test = false;  // The venue's Logon may say that its trades are not real.
};

struct VenueFile {
    SessionSettings orders;  // A shadow cluster has none.
    SessionSettings drop_copy;
    Price price_step{10'000};  // A market order's collar is rounded inwards to a multiple of it.
    std::string currency;  // As the venue spells that of the books. Empty if the file doesn't say.
    std::vector<int> passed_tags;  // See protocol/instructions.h.
    bool asks_for_open_orders = true;
    bool asks_for_trades = true;
    bool sends_ahead = true;  // See broker/handover.h.
    adapter::DropCopy sharing = adapter::DropCopy::unstated;
    std::vector<std::string> whole_symbols;  // Futures whose names only look like a root and month.
    bool is_shadow = false;
    bool has_only_trades = false;
    frontend::Listings listings;       // These are the cluster's,
    std::int64_t founded_as_of_s = 0;  // and so is the time that its founding files state, if any.
    std::int64_t founding_written_s = 0;  // See when_written().
    std::int64_t restored_s = 0;          // See when_restored().
};

// It holds passwords, so it is refused if other users have access to it.
Result<VenueFile> load_venue_file(const std::filesystem::path& path, bool is_shadow = false);

}  // namespace headroom::fix_venue
