// A venue that is in step may still report a trade late. If that is from before a load or a split,
// the statement may have it, or it may be in the former shares. See also UnheardNight.
#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/date.h"
#include "base/units.h"
#include "headroom/adapter.h"

namespace headroom::broker {

struct NightsChange {
    Date date = Date::unknown;
    std::int64_t time_s = 0;  // Zero until it is known.

    [[nodiscard]] bool may_follow(const adapter::Event& trade, Date business_date) const {
        if (time_s == 0) return false;
        if (trade.time_s != 0) return trade.time_s < time_s;
        if (trade.day == 0) return trade.may_be_repeat && business_date == date;
        const auto day = parse_date(fmt::format("{:04}-{:02}-{:02}", trade.day / 10'000,
                                                trade.day / 100 % 100, trade.day % 100));
        return day && *day < date;
    }
};

struct LastLoad {
    using Split = std::pair<InstrumentId, NightsChange>;

    bool was_asked = false;  // Whether anything is unsettled, since the last load.
    bool is_load = false;  // The revision that is being learned is one, or follows one that night.
    NightsChange load;
    std::vector<Split> splits;  // Since then, by underlying.

    // For the revision that is being learned.
    void on_split(const std::set<InstrumentId>& underlyings) {
        std::erase_if(splits, [&](const Split& each) { return underlyings.contains(each.first); });
        for (const InstrumentId id : underlyings) splits.emplace_back(id, NightsChange{});
        std::ranges::sort(splits, {}, &Split::first);
    }
    void on_revised(const NightsChange& change) {
        if (std::exchange(is_load, false) && std::exchange(was_asked, false)) {
            load = change;
            splits.clear();
        }
        for (Split& split : splits) {
            if (split.second.time_s == 0) split.second = change;
        }
    }
    [[nodiscard]] bool may_cover(const adapter::Event& trade,
                                 std::optional<InstrumentId> underlying, Date business_date) const {
        if (load.may_follow(trade, business_date)) return true;
        if (!underlying) return false;
        const auto split = std::ranges::lower_bound(splits, *underlying, {}, &Split::first);
        return split != splits.end() && split->first == *underlying &&
               split->second.may_follow(trade, business_date);
    }
};

}  // namespace headroom::broker
