// Makes standbys more patient while one leader after another is unseated.
//
// Taking office, and rebuilding the books after losing it, each hold a node for one long turn. On a
// machine where that outlasts `leader_timeout`, every new leader would be unseated before it had
// served, for ever. See journal/election-storms.md.
#pragma once

#include "journal/takeover.h"

namespace headroom::journal {

class Unrest {
public:
    explicit Unrest(Duration leader_timeout) : timeout_(leader_timeout) {}

    void on_promise(Instant now, Epoch promised) {
        const std::uint64_t takeovers = takeovers_in(promised);
        if (takeovers <= seen_) return;
        if (seen_ == 0 || now - seen_at_ > calm_timeouts * timeout_) {
            short_terms_ = 0;
        } else if ((now - seen_at_) / (takeovers - seen_) <
                   short_timeouts * timeout_ + grace(now)) {
            short_terms_ = std::min(short_terms_ + (takeovers - seen_), short_terms_max);
        }
        seen_ = takeovers;
        seen_at_ = now;
    }

    // How much longer than usual a leader is given. One short term may be two faults in a row.
    [[nodiscard]] Duration grace(Instant now) const {
        if (short_terms_ < 2 || now - seen_at_ > calm_timeouts * timeout_) return {};
        return ((1 << short_terms_) - 1) * timeout_;
    }

private:
    static constexpr int short_timeouts = 10;
    static constexpr int calm_timeouts = 150;
    static constexpr std::uint64_t short_terms_max = 5;

    Duration timeout_;
    std::uint64_t seen_ = 0;
    Instant seen_at_;
    std::uint64_t short_terms_ = 0;
};

}  // namespace headroom::journal
