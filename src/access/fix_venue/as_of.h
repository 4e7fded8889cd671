// The time up to which a folder's positions have the venues' trades, if it says so. See
// docs/venues.md.
#pragma once

#include <filesystem>

#include "base/result.h"

namespace headroom::fix_venue {

// Times are in seconds since 1970. It is zero for a folder that doesn't say.
Result<std::int64_t> read_as_of(const std::filesystem::path& folder);
Result<> write_as_of(const std::filesystem::path& folder, std::int64_t time_s);

// For a folder that doesn't say: when its positions were last written, as they can have no later
// trade. It is zero for one that says, or has no positions.
std::int64_t when_written(const std::filesystem::path& folder);

}  // namespace headroom::fix_venue
