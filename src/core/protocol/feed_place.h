#pragma once

#include <deque>

#include "base/units.h"

namespace headroom {

// A place in the price feed. A price that is sent with it was the latest one there.
struct FeedPlace {
    std::uint64_t life = 0;      // Random, for each start of the feed.
    std::uint64_t sequence = 0;  // From 1 at the opening, and one more for each tick.

    [[nodiscard]] constexpr bool covers(FeedPlace other) const {
        return other == FeedPlace{} || (life == other.life && sequence >= other.sequence);
    }
    friend constexpr bool operator==(FeedPlace, FeedPlace) = default;
};

// How far in the feed a shard's terms allow for prices.
struct Vouched {
    FeedPlace guarded;  // For holdings and fills,
    FeedPlace settled;  // and for what open orders have come to need, on every gateway.

    friend constexpr bool operator==(Vouched, Vouched) = default;
};

// Tells how far prices had come a while ago.
class AgingPlaces {
public:
    void add(Instant now, FeedPlace place) { recent_.emplace_back(now, place); }
    void age(Instant until) {
        for (; !recent_.empty() && recent_.front().first <= until; recent_.pop_front()) {
            aged_ = recent_.front().second;
        }
    }
    [[nodiscard]] FeedPlace aged() const { return aged_; }
    [[nodiscard]] FeedPlace newest() const {
        return recent_.empty() ? aged_ : recent_.back().second;
    }

private:
    std::deque<std::pair<Instant, FeedPlace>> recent_;
    FeedPlace aged_;
};

}  // namespace headroom
