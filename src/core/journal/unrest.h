// Makes standbys more patient while one leader after another is unseated.
//
// Taking office, and rebuilding the books after losing it, each hold a node for one long turn. On a
// machine where that outlasts `leader_timeout`, every new leader would be unseated before it had
// served, for ever. See journal/election-storms.md.
#pragma once

#include <utility>

#include "journal/takeover.h"

namespace headroom::journal {

class Unrest {
public:
    explicit Unrest(Duration leader_timeout) : timeout_(leader_timeout) {}

    void on_promise(Instant now, Epoch promised, Index saved) {
        const std::uint64_t takeovers = takeovers_in(promised);
        const Instant watched_at = std::exchange(watched_at_, now);
        if (takeovers <= seen_) return;
        if (seen_ == 0 || now - seen_at_ > calm_timeouts * timeout_) {
            short_terms_ = 0;
        } else {
            // Unseating takes a whole timeout. Bids that come faster are rivals for one term.
            const auto terms =
                std::min<std::uint64_t>(takeovers - seen_, (now - unseen_at_) / timeout_);
            const bool were_brief =
                now - seen_at_ < static_cast<int>(terms) * (short_timeouts * timeout_ + grace(now));
            const bool were_barren = saved < saved_ + terms * served_entries_min;
            if (were_brief || were_barren) {
                short_terms_ = std::min(short_terms_ + terms, short_terms_max);
            }
            if (terms != 0)
                barren_for_ = were_barren ? (now - seen_at_) / static_cast<int>(terms) : Duration{};
        }
        seen_ = takeovers;
        saved_ = saved;
        unseen_at_ = watched_at;
        seen_at_ = now;
    }

    // How much longer than usual a leader is given. One short term may be two faults in a row.
    [[nodiscard]] Duration grace(Instant now) const {
        if (short_terms_ < 2 || now - seen_at_ > calm_timeouts * timeout_) return {};
        return std::clamp(barren_for_, grace_after(short_terms_), grace_after(short_terms_max));
    }

private:
    [[nodiscard]] Duration grace_after(std::uint64_t terms) const {
        return ((1 << terms) - 1) * timeout_;
    }

    // A leader that lasted longer has served, and its successor is owed at the usual speed.
    static constexpr int short_timeouts = 5;
    // Unless it saved less than a gateway's renewals need in two seconds. On a starved machine even
    // a term of several seconds goes on taking office, and shows how long the next will need.
    static constexpr Index served_entries_min = 20;
    static constexpr int calm_timeouts = 150;
    static constexpr std::uint64_t short_terms_max = 5;

    Duration timeout_;
    std::uint64_t seen_ = 0;
    Index saved_ = 0;
    Duration barren_for_{};
    Instant unseen_at_;  // The latest takeover came between these two.
    Instant seen_at_;
    Instant watched_at_;
    std::uint64_t short_terms_ = 0;
};

}  // namespace headroom::journal
