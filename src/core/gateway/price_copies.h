// Copies of recent prices, from which the check prices a sheet.
//
// A shard names its look by a place in the feed. The gateway may never have stood at just that
// place, so it keeps the last copy before it and the first after it. A shard that is not heard goes
// on looking, and may grant what prices have given since. So later peaks are kept too.
#pragma once

#include "gateway/move_table.h"
#include "model/underlyings.h"
#include "protocol/feed_place.h"

namespace headroom::gateway {

class PriceCopies {
public:
    using Copy = MoveTable::Copy;

    // What went with a copy's prices.
    struct Moment {
        FeedPlace place;
        double calm_changes = 0;  // The sum of each batch's largest change that was no large step.
        std::uint32_t large_steps = 0;
    };

    PriceCopies(MoveTable& table, const model::Underlyings& underlyings, std::size_t shards);

    // Takes in a new underlying, as if it had always had its present price.
    void add(model::Underlyings::Slot slot);
    // Of the present prices.
    void make(const Moment& moment);
    [[nodiscard]] const Moment& moment(Copy copy) const { return moments_[copy]; }

    // In each turn: this for every shard, and then those below. Peaks count up to `aged`.
    void follow(std::size_t shard, FeedPlace look, FeedPlace aged);
    void sum_up_peaks();
    [[nodiscard]] MoveTable::Origins origins(std::size_t shard) const;

private:
    struct Kept {
        Copy copy = 0;
        std::uint64_t number = 0;  // Ascending.
    };
    struct Shard {
        Copy before = 1;
        std::uint64_t first_peak = 1;  // These two are numbers.
        std::uint64_t last_peak = 0;
    };
    // The lowest and the highest prices of some copies, which shards with many peaks share.
    struct Range {
        std::array<Copy, 2> ends{};
        std::uint64_t first = 1;
        std::uint64_t last = 0;
    };

    [[nodiscard]] std::size_t position_of(Copy copy) const;
    [[nodiscard]] bool is_held(std::size_t position) const;
    [[nodiscard]] Copy take_free_copy();
    void write(Copy copy, const float* prices);
    void widen_range(const Kept& kept);

    MoveTable& table_;
    const model::Underlyings& underlyings_;
    std::vector<Moment> moments_;     // By copy.
    std::vector<Kept> kept_{{1, 0}};  // Oldest first.
    std::vector<Copy> free_;
    std::vector<Shard> shards_;
    Range range_;
    Range former_range_;  // The check may be reading one while the other is made.
};

}  // namespace headroom::gateway
