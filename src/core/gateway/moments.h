// Tells the check how prices have moved since each shard's word.
//
// The word has two anchors. Holdings count from the first, and open orders elsewhere from the
// second. Others may have acted on any price since then, even one that this gateway never saw. So
// ticks that are `blind_max` old count by the feed's swing, which has them all. Younger ones count
// only against holdings, by the gateway's own prices. If it has nothing from before the anchors, it
// lets no order pass.
#pragma once

#include <boost/circular_buffer.hpp>

#include "gateway/price_copies.h"
#include "gateway/tuning.h"
#include "model/volatility_swings.h"
#include "prices/digest.h"

namespace headroom::gateway {

class Moments {
public:
    Moments(MoveTable& table, const model::Underlyings& underlyings, const prices::Digest& digest,
            const Settings& settings);

    void add(model::Underlyings::Slot slot) { copies_.add(slot); }
    // Call it before on_moved(), for each option that has ticked.
    void on_volatility(InstrumentId option, const model::Specification& specification, float from,
                       float to);
    // The same, for each whose discount under parity has grown by so many strides.
    void on_discount(InstrumentId option, double strides, FeedPlace place);
    void on_moved(FeedPlace place, bool is_gap);

    // After each batch of prices: the feed went beyond this place only after that time.
    void on_complete(FeedPlace place, Instant complete_at);

    // A new leader may not have looked as far as the last one had.
    void on_new_leader(std::uint32_t shard);
    // The shard's terms must be on the Board first. Its words may overtake each other.
    void on_word(std::uint32_t shard, const Vouched& vouched);

    // The guards are then ready, by this edition of the contracts,
    void on_tick(Instant now, std::uint32_t edition);
    [[nodiscard]] MoveTable::Look look(std::uint32_t word) const { return shards_[word].look; }
    [[nodiscard]] double swing_due(Instant now, std::uint32_t word) const {
        return now + turn_max_ < shards_[word].overdue_at ? 0 : shards_[word].swing.aged.value();
    }
    // and this gives them to the check.
    void publish(Instant now);

private:
    struct Milestone {
        FeedPlace place;
        Instant left_at;  // The feed moved on from there no earlier than this.
    };

    // The most that any discount grew on the way to a place.
    struct Growth {
        FeedPlace place;
        std::uint32_t steps_before = 0;
        double strides = 0;
    };

    struct Shard {
        Covered word;
        FeedPlace known_from;  // The moves since any earlier look are unknown.
        Instant settled_left_at;
        MoveTable::Look look;
        Instant look_until;
        MoveTable::Volatilities volatilities;
        MoveTable::Discounts discounts;
        MoveTable::Swing swing;
        Instant overdue_at;
        Instant aged_until;
        std::array<MoveTable::Rung, MoveTable::rungs> ladder;
    };

    [[nodiscard]] Instant left_at(FeedPlace place) const;
    [[nodiscard]] const prices::Swings& swings_until(Instant time) const;
    [[nodiscard]] Stretch order_stretch(prices::Swing swing) const;
    [[nodiscard]] MoveTable::Rung rung_of(const prices::Swings& aged, Covered word,
                                          std::uint32_t edition) const;
    Instant prices_due(Instant now);
    void follow_orders(Instant now, Shard& shard, std::uint32_t edition) const;
    void follow_ladders(Instant now, std::uint32_t edition);
    void follow_discounts();
    void meter_ages(Instant now);
    void follow_holdings(Instant now, Shard& shard, std::uint32_t edition) const;

    MoveTable& table_;
    const prices::Digest& digest_;
    const Duration blind_max_;
    const Duration age_max_;
    const Duration turn_max_;
    PriceCopies copies_;
    PriceCopies::Moment present_;  // Its place is that of the last change of a price.
    std::vector<Shard> shards_;    // By MoveTable::word_of().
    AgingPlaces recent_;
    boost::circular_buffer<Milestone> milestones_{tuning::milestones_max};
    boost::circular_buffer<prices::Swings> swings_{tuning::milestones_max};  // One for each.
    boost::circular_buffer<Growth> growths_{tuning::milestones_max};  // That a shard has not seen.
    double leverage_ = 0;  // The most of any option whose volatility has changed.
    double calm_in_batch_ = 0;
    bool has_moved_ = false;
    bool has_gapped_ = false;
    bool is_copied_ = true;
    Instant copied_at_;
    Instant opening_until_;
    Instant published_at_;
    Instant ages_due_;
    Duration least_age_{};  // That prices have lately had.
};

}  // namespace headroom::gateway
