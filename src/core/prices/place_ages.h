// For the meter: how long this node has known of prices that some word does not cover.
#pragma once

#include <algorithm>
#include <deque>

#include "base/meter.h"
#include "protocol/feed_place.h"

namespace headroom::prices {

class PlaceAges {
public:
    void on_prices(Instant now, FeedPlace place) {
        if (!meter::is_on() || (!seen_.empty() && seen_.back().second == place)) return;
        seen_.emplace_back(now, place);
        while (now - seen_.front().first > age_max) seen_.pop_front();
    }

    void meter_age(const char* name, Instant now, FeedPlace word) const {
        if (!meter::is_on()) return;
        const auto first = std::ranges::partition_point(
            seen_, [&](const auto& each) { return word.covers(each.second); });
        meter::wait(name, first == seen_.end() ? Duration{} : now - first->first);
    }

private:
    static constexpr Duration age_max = 1s;

    std::deque<std::pair<Instant, FeedPlace>> seen_;
};

}  // namespace headroom::prices
