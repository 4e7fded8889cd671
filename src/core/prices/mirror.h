// What a feed that stands by knows of the one that leads: its prices as the relays have them, where
// those are far from its own, and whose source is the faster.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "prices/follower.h"
#include "prices/race.h"
#include "prices/survey.h"

namespace headroom::prices {

class Mirror {
public:
    // The survey is of the feed's own tape.
    Mirror(Host& host, const Settings& settings, const Tape& own, const Survey& survey);
    Mirror(const Mirror&) = delete;
    Mirror& operator=(const Mirror&) = delete;

    // They are on its own tape already.
    void on_own(Instant now, std::span<const Tick> ticks);
    // Until then, the survey can't tell how far apart two figures are.
    void on_scales() { has_uncompared_ = true; }
    // Without its source, it disputes nothing.
    Instant on_tick(Instant now, bool has_source);

    // The relays' new figures, for names of which this feed has had no word itself.
    [[nodiscard]] std::vector<Tick> take_inherited() { return std::exchange(inherited_, {}); }

    [[nodiscard]] bool is_fresh(Instant now) const {
        return relays.proof() && now - proven() < settings_.price_age_max;
    }
    [[nodiscard]] std::optional<Race::Side> faster() const { return race_.winner(); }
    [[nodiscard]] std::uint32_t disputed() const { return disputed_; }

    Follower relays;
    Tape tape;

private:
    struct Difference {
        Instant due;  // It is a dispute once the other feed is proved to have got so far.
        std::optional<Price> told;
    };

    [[nodiscard]] Instant proven() const { return relays.proof().value_or(Proof{}).complete_at; }
    void on_relayed(FeedPlace until, const ChangesView& changes);
    // False unless each feed has a figure of its own for the name.
    bool compare(std::uint32_t index, Instant due);
    void tell_ledgers(Instant now, bool can_judge);

    Host& host_;
    const Settings& settings_;
    const Tape& own_;
    const Survey& survey_;
    Race race_;
    std::vector<Tick> inherited_;
    boost::unordered_flat_map<std::uint32_t, Difference> differences_;  // By index.
    Instant news_due_ = Instant::max();  // The first `due` of those that the ledgers lack.
    Instant ticked_at_;
    Instant told_at_;
    std::uint32_t disputed_ = 0;
    bool has_uncompared_ = true;
};

}  // namespace headroom::prices
