// Decides when a relay turns from one of two feeds to the other.
//
// Both relays must end at the same feed, with no word between them. So a relay has reasons of its
// own only to leave a feed that has fallen behind. Otherwise it goes where the other relay went.
// Distance is no such reason, as each relay may have a feed in its own site. A feed that is the
// nearer for every relay hears so, and claims them.
#pragma once

#include <optional>

#include "prices/protocol.h"

namespace headroom::prices {

class FeedChoice {
public:
    // A feed, as its last message showed it.
    struct Seen {
        FeedPlace place;  // Empty unless it leads.
        Proof proof;      // On the relay's clock.
        Duration least_trip{};
        Instant claimed_at;
    };

    explicit FeedChoice(Duration price_age_max) : silence_max_(price_age_max * 3 / 5) {}

    // `held` is the relay's own place.
    [[nodiscard]] bool turns(Instant now, FeedPlace held, const Seen& used, const Seen& other);
    [[nodiscard]] static bool is_nearer(const Seen& used, const Seen& other);
    // It may turn then, with no further message.
    [[nodiscard]] Instant due() const { return turn_at_.value_or(Instant::max()); }

private:
    [[nodiscard]] bool is_drawn(Instant now, const Seen& used, const Seen& other) const;

    Duration silence_max_;
    std::optional<Instant> turn_at_;
    Instant turned_at_;
    FeedPlace left_;  // What it held then, if that was from the feed that it left.
    Instant looked_at_;
    Instant informed_at_;
};

}  // namespace headroom::prices
