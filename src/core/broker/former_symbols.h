// The symbols that instruments have given up since the last load. Another may have one by
// now, and a venue names a trade as it was called when it was made.
#pragma once

#include <algorithm>

#include "headroom/adapter.h"
#include "protocol/cutoffs.h"

namespace headroom::broker {

struct FormerSymbols {
    // Of the symbol, or of the root that names a derivative. Null if neither is among them.
    [[nodiscard]] const Cutoff* cutoff_of(const adapter::Security& security) const {
        const auto latest = std::find_if(all.rbegin(), all.rend(), [&](const auto& each) {
            return each.first == security.symbol || each.first == security.underlying;
        });
        return latest != all.rend() ? &latest->second : nullptr;
    }

    // Each with the time at which the adapter heard of it, which is never too early.
    std::vector<std::pair<std::string, Cutoff>> all;
};

}  // namespace headroom::broker
