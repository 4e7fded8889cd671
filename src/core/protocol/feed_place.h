#pragma once

#include <cstdint>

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

}  // namespace headroom
