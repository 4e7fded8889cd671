// The latest known price of each underlying.
#pragma once

#include <span>
#include <vector>

#include "prices/protocol.h"

namespace headroom::prices {

class Board {
public:
    explicit Board(std::vector<Price> opening = {})
        : prices_(std::move(opening)), marks_(prices_.size()) {}

    // Keeps those ticks that are no older than what it has, and ignores ids beyond its size.
    void apply(std::uint64_t sequence, std::span<const Tick> ticks);
    // Sequences of different lives of the feed can't be compared, so all count as old from here.
    void begin_feed(std::uint64_t life);
    void grow(std::size_t size);
    void set_opening(InstrumentId underlying, Price price);

    void take_changed(std::vector<InstrumentId>& changed);
    // Every price that has come from the feed.
    [[nodiscard]] std::vector<Tick> snapshot() const;
    [[nodiscard]] std::span<const Price> prices() const { return prices_; }
    // Whose price is at this index.
    [[nodiscard]] InstrumentId id_at(std::uint32_t index) const {
        return instrument_id(index, marks_[index].generation);
    }
    [[nodiscard]] FeedPlace place() const { return place_; }

private:
    struct Mark {
        std::uint64_t sequence : 53 = 0;
        std::uint64_t generation : 9 = 0;
        std::uint64_t ticked : 1 = 0;
        std::uint64_t changed : 1 = 0;
    };
    static_assert(generations_max == 1 << 9);

    Mark* mark_for(InstrumentId id);

    std::vector<Price> prices_;
    std::vector<Mark> marks_;
    std::vector<InstrumentId> changed_;
    FeedPlace place_;
};

}  // namespace headroom::prices
