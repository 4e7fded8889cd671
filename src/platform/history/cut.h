// Cuts a history down to a share of the accounts, compressed, for copying off its machines.
#pragma once

#include "history/history.h"

namespace headroom::history {

struct Cut {
    // Keeps the accounts whose id % share_count is share_index.
    std::uint32_t share_index = 0;
    std::uint32_t share_count = 1;
    // Keeps a tick only if it is at least this fraction away from the last one kept.
    double tick_step = 0;
};

// Works file by file, so each machine can cut its own part of a history. Returns the bytes written.
Result<std::uint64_t> cut(const std::filesystem::path& from, const std::filesystem::path& to,
                          const Cut& what);

}  // namespace headroom::history
