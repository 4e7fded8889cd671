// Keeps copies of recent prices, to tell how they have moved since a shard's word.
//
// A shard names its look by a place in the feed. The gateway may never have stood at just that
// place, so it keeps the last copy before it and the first after it. If it has nothing from before
// that place, it can't tell what has moved, and lets no order pass until the shard looks again.
#pragma once

#include <boost/circular_buffer.hpp>

#include "gateway/move_table.h"
#include "gateway/tuning.h"
#include "model/volatility_swings.h"
#include "protocol/feed_place.h"

namespace headroom::gateway {

class Moments {
public:
    Moments(MoveTable& table, const model::Underlyings& underlyings, std::size_t shards,
            const Settings& settings);

    // Takes in a new underlying, as if it had always had its present price.
    void add(model::Underlyings::Slot slot);
    // Call it before on_moved(), for each option that has ticked.
    void on_volatility(InstrumentId option, const model::Specification& specification, float from,
                       float to);
    void on_moved(FeedPlace place, bool is_gap);

    // After each batch of prices: the feed went beyond this place only after that time.
    void on_complete(FeedPlace place, Instant complete_at);

    // A new leader may not have looked as far as the last one had.
    void on_new_leader(std::uint32_t shard);
    // The shard's terms must be on the Board first. Its words may overtake each other.
    void on_word(std::uint32_t shard, const Vouched& word);

    // The gateway has all that the feed had published by `complete_at`. The looks are then ready,
    void on_tick(Instant now, Instant complete_at, bool awaits_opening);
    [[nodiscard]] MoveTable::Look look(std::uint32_t shard) const { return shards_[shard].look; }
    // and this gives them to the check.
    void publish(Instant now);

private:
    using Copy = std::uint8_t;

    struct Moment {
        FeedPlace place;
        Instant left_at;  // The feed moved on from these prices no earlier than this.
        double volatility_changes = 0;
        double calm_changes = 0;
        std::uint32_t large_steps = 0;
        std::optional<float> stretch;
    };

    struct Milestone {
        FeedPlace place;
        Instant left_at;  // As in a Moment.
    };

    struct Shard {
        Vouched word;
        FeedPlace known_from;  // The moves since any earlier look are unknown.
        Copy before = 1;
        Copy settled = 1;
        MoveTable::Look look;
        MoveTable::Calm calm;
        Instant overdue_at;
    };

    [[nodiscard]] std::span<const float> prices_of(Copy copy) const;
    [[nodiscard]] bool is_held(std::size_t position) const;
    [[nodiscard]] Copy take_free_copy();
    void make_copy(Instant now);
    [[nodiscard]] float stretch_since(Copy copy);
    [[nodiscard]] double volatility_change_since(Copy copy) const;
    [[nodiscard]] double order_stretch_since(Copy copy);
    [[nodiscard]] std::size_t newest_covered(FeedPlace place, Copy oldest) const;
    [[nodiscard]] Instant left_at(FeedPlace place) const;
    void follow(Instant now, Shard& shard);

    MoveTable& table_;
    const model::Underlyings& underlyings_;
    const Duration blind_max_;
    const Duration age_max_;
    const Duration turn_max_;
    std::vector<Moment> moments_;  // By the number of their copy.
    std::vector<Copy> kept_{1};    // Oldest first.
    std::vector<Copy> free_;
    std::vector<Shard> shards_;
    FeedPlace moved_at_;  // The place of the last change of a price.
    AgingPlaces recent_;
    // Copies are a turn or more apart, and a word's age would be overstated by that much.
    boost::circular_buffer<Milestone> milestones_{tuning::milestones_max};
    model::VolatilitySwings swings_;
    double calm_changes_ = 0;  // The sum of each batch's largest change that was no large step.
    double calm_in_batch_ = 0;
    std::uint32_t large_steps_ = 0;
    bool has_moved_ = false;
    bool has_gapped_ = false;
    Instant complete_at_;
    Instant copied_at_;
    Instant sliding_until_;
    Instant opening_until_;
};

}  // namespace headroom::gateway
