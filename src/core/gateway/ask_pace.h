// How often a gateway troubles a lender whose replies come too late for their orders.
//
// Such a loan only serves later orders, as the leader's answer to the next report does. Each ask is
// two packets, and on a slow link packets are what makes it slow. So they are paced by its round
// trip. journal/placing-budget-far-away.md has the measurements.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace headroom::gateway {

class AskPace {
public:
    // Asks and pings have ascending numbers.
    void on_sent(Instant now, std::uint64_t number) {
        sent_at_ = now;
        if (timed_ != 0) return;
        timed_ = number;
        timed_from_ = now;
    }
    // A stall says nothing about the link, so the round trip rises slowly and falls at once.
    void on_reply(Instant now, std::uint64_t number) {
        if (timed_ == 0 || number < timed_) return;
        timed_ = 0;
        round_trip_ = std::min({now - timed_from_, round_trip_ * 5 / 4 + rise_min, round_trip_max});
    }

    // Half of what is saved up is kept for accounts in a burst.
    [[nodiscard]] bool take(Instant now, bool is_in_burst) {
        const Duration cost = round_trips_per_ask * round_trip_;
        const Duration saved_max = asks_saved_max * cost;
        if (paid_until_ > now - (is_in_burst ? Duration{} : saved_max / 2)) return false;
        paid_until_ = std::max(paid_until_, now - saved_max) + cost;
        return true;
    }
    // A ping is only to find out that replies have become prompt.
    [[nodiscard]] bool may_ping(Instant now) const {
        return now - sent_at_ >= round_trips_per_ping * round_trip_;
    }

private:
    static constexpr int asks_saved_max = 32;
    static constexpr int round_trips_per_ask = 8;
    static constexpr int round_trips_per_ping = 16;
    static constexpr Duration rise_min = 20us;
    static constexpr Duration round_trip_max = 20ms;

    Duration round_trip_{};
    Instant paid_until_;
    Instant sent_at_;
    std::uint64_t timed_ = 0;
    Instant timed_from_;
};

}  // namespace headroom::gateway
