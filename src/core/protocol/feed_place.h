#pragma once

#include <algorithm>
#include <array>
#include <deque>

#include "base/units.h"
#include "protocol/lane.h"

namespace headroom {

// A place in the price feed. A price that is sent with it was the latest one there.
//
// A second feed that takes over from the first goes on with its line, in a new life. The first may
// have run on beyond that fork, or still do, and its later places are then no part of the line.
struct FeedPlace {
    std::uint64_t life = 0;  // Random, whenever a feed begins to lead. The upper half is its line.
    std::uint64_t sequence = 0;  // From 1 at the opening, and one more for each tick.
    std::uint64_t fork = 0;      // The last sequence of the life that this one took over from,
    std::uint32_t parent = 0;    // and that life's lower half.
    std::uint32_t term = 0;      // One more than its parent's.

    [[nodiscard]] constexpr std::uint64_t line() const { return life >> 32; }
    // The first place of a life that takes over here. It has no sequence up to `beyond`.
    [[nodiscard]] constexpr FeedPlace forked(std::uint64_t random, std::uint64_t beyond) const {
        return {line() << 32 | random >> 32 | 1, std::max(sequence, beyond) + 1, sequence,
                static_cast<std::uint32_t>(life), term + 1};
    }

    // Each of these three holds wherever the one before it does. This is within one life.
    [[nodiscard]] constexpr bool reaches(FeedPlace other) const {
        return life == other.life && sequence >= other.sequence;
    }
    // The ticks between the two sequences lead from the other's prices to these.
    [[nodiscard]] constexpr bool follows(FeedPlace other) const {
        if (life == other.life) return sequence >= other.sequence;
        return parent != 0 && other.life == (line() << 32 | parent) && other.sequence <= fork;
    }
    // Its prices are no older. A life has ended once its own feed has begun another.
    [[nodiscard]] constexpr bool covers(FeedPlace other) const {
        return follows(other) || other == FeedPlace{} ||
               (line() == other.line() && term > other.term + 1);
    }
    friend constexpr bool operator==(FeedPlace, FeedPlace) = default;
};

// How far in the feed a shard's terms allow for prices.
struct Covered {
    FeedPlace guarded;  // For holdings and fills,
    FeedPlace settled;  // and for what open orders have come to need, on every gateway.

    friend constexpr bool operator==(Covered, Covered) = default;
};

// A shard's word on prices, by Lane.
struct Vouched {
    std::array<Covered, lane_count> lanes;

    [[nodiscard]] static constexpr Vouched for_all(Covered word) { return {{word, word}}; }
    [[nodiscard]] constexpr const Covered& of(Lane lane) const { return lanes[raw(lane)]; }
    friend constexpr bool operator==(const Vouched&, const Vouched&) = default;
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
