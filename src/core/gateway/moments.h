// Keeps copies of recent prices, so that the check can tell how they have moved since a shard's
// look.
//
// A shard names its look by a place in the feed. The gateway may never have stood at just that
// place, so it keeps the last copy before it and the first after it.
#pragma once

#include "gateway/move_table.h"
#include "model/underlyings.h"
#include "protocol/feed_place.h"

namespace headroom::gateway {

class Moments {
public:
    Moments(MoveTable& table, const model::Underlyings& underlyings, std::size_t shards,
            const Settings& settings);

    // Takes in a new underlying, as if it had always had its present price.
    void add(model::Underlyings::Slot slot);
    void on_price(model::Underlyings::Slot slot) {
        table_.copy(0)[slot].store(underlyings_.snapshot()[slot], std::memory_order_release);
    }
    void on_moved(FeedPlace place);

    // The shard's terms, as they now are on the Board, allow for every price up to there.
    void on_guarded(std::uint32_t shard, FeedPlace place) { shards_[shard].guarded = place; }
    // For one leader's words, which may overtake each other.
    void on_later_guarded(std::uint32_t shard, FeedPlace place) {
        if (!shards_[shard].guarded.covers(place)) on_guarded(shard, place);
    }
    void on_tick(Instant now, bool awaits_opening);

private:
    using Copy = std::uint8_t;

    struct Moment {
        model::Underlyings::Snapshot prices;
        FeedPlace place;
        Instant left_at;  // When prices first moved on from these.
        std::optional<float> stretch;
    };

    struct Shard {
        FeedPlace guarded;
        Copy before = 1;
    };

    [[nodiscard]] bool is_held(std::size_t position) const;
    [[nodiscard]] Copy take_free_copy();
    void make_copy(Instant now);
    [[nodiscard]] float stretch_since(Copy copy);
    [[nodiscard]] MoveTable::Look look_of(Instant now, Shard& shard);

    MoveTable& table_;
    const model::Underlyings& underlyings_;
    const Duration grace_;
    const Duration turn_max_;
    std::vector<Moment> moments_;  // By the number of their copy.
    std::vector<Copy> kept_{1};    // Oldest first.
    std::vector<Copy> free_;
    std::vector<Shard> shards_;
    FeedPlace moved_at_;  // The place of the last change of a price.
    bool has_moved_ = false;
    Instant copied_at_;
    Instant sliding_until_;
    Instant opening_until_;
};

}  // namespace headroom::gateway
