// The splits, renames and days that files may have been cut before. They are read from the
// commands' words, as a shard keeps no more of them.
#pragma once

#include <map>
#include <set>
#include <span>

#include "operate/plan.h"

namespace headroom::operate {

struct Recent {
    std::set<std::string> split_tonight;         // Their present symbols.
    std::map<std::string, std::string> renamed;  // Present symbols, by former ones.
    Date last_opened = Date::unknown;            // If a load gave that day its date.
    std::optional<std::int64_t> dated_wall_ns;   // Of the last `open-day` or load.
    Date imported_date = Date::unknown;  // The one that the books count from, by an import's files.
    std::vector<LoadedFiles> traded_since;  // The last night's loads whose day has been opened.
};

// `actions` are shard 0's, oldest first.
Recent recent_changes(std::span<const Command* const> actions, const Reference& reference);

}  // namespace headroom::operate
