// A publisher's latest price of each underlying, and where in the feed each last changed.
#pragma once

#include <span>
#include <vector>

#include "prices/changes_view.h"

namespace headroom::prices {

class Tape {
public:
    explicit Tape(std::uint64_t feed_life = 0) : place_{feed_life, 0} {}

    // For the feed, whose opening prices share its first place.
    void open(std::span<const Tick> ticks);
    // Each tick takes the next place, and one that changes no price goes no further.
    void append(std::span<const Tick> ticks);
    // For a relay. A tick counts even at the price that it has: that may have moved and come back,
    // and a subscriber may have seen the move through another relay.
    void copy(FeedPlace until, const ChangesView& changes);

    void changes_since(std::uint64_t sequence, Changes& changes) const;
    // Every price that has come from the feed.
    [[nodiscard]] std::vector<Tick> snapshot() const;
    // Zero if none has.
    [[nodiscard]] Price price_at(std::uint32_t index) const {
        return index < latest_.size() ? latest_[index].price : Price{};
    }
    [[nodiscard]] FeedPlace place() const { return place_; }

private:
    static constexpr std::uint32_t block_size = 64;

    void put(const Tick& tick);

    std::vector<Tick> latest_;
    std::vector<std::uint64_t> changed_at_;        // A sequence, or zero before the first tick.
    std::vector<std::uint64_t> block_changed_at_;  // The latest of each block, to skip quiet ones.
    FeedPlace place_;
};

}  // namespace headroom::prices
