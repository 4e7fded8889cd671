// The work that the shard's word on prices waits for: a look at holdings, and the reviews of the
// accounts whose open orders may have come to need more.
#pragma once

#include "ledger/holders/holders.h"
#include "ledger/lookahead.h"

namespace headroom::ledger {

class PriceTurn {
public:
    struct Parts {
        const Books& books;
        Marks& marks;
        const BlindSpots& blind_spots;
        Lookout& lookout;
        AccountStates& states;
        Holders& holders;
        Lookahead ahead;
        // Reviews the accounts in these places, and gives how many that has stopped.
        std::function<std::size_t(Instant, std::span<const std::uint32_t>)> review;
    };

    PriceTurn(Parts parts, std::size_t slice_max)
        : with_(std::move(parts)), slice_max_(slice_max) {}

    // The account's open orders have come to need so much more.
    void on_new_debt(AccountId id, double added, bool is_steeper = false);
    // One slice of each job. Between beats, only what the last left unfinished. With `holds_word`,
    // no look is vouched for.
    void work(Instant now, bool is_beat, bool holds_word);

    [[nodiscard]] const Vouched& vouched() const { return vouched_; }
    // The word waits for the next call.
    [[nodiscard]] bool is_unfinished() const { return is_late() || !debtors_.empty(); }
    // It has begun on a look, or on blind spots, that one slice did not finish.
    [[nodiscard]] bool is_late() const { return !looked_.empty() || settling_; }
    // Open orders have stopped an account since the last call. No other gateway's guard sees those
    // until `blind_max`, so that can't wait for a beat.
    [[nodiscard]] bool take_stops() { return std::exchange(has_stops_, false); }
    [[nodiscard]] bool has_looked() const { return has_looked_; }
    // Many accounts are being stopped for prices.
    [[nodiscard]] bool is_stormy(Instant now) const { return now < stormy_until_; }

private:
    void follow_prices(Instant now, bool holds_word);
    void begin_settling(Instant now);
    void try_blind_spots();
    void settle_open_orders(Instant now, bool is_beat);

    Parts with_;
    const std::size_t slice_max_;
    Vouched vouched_;
    Instant look_due_;
    std::vector<std::uint32_t> found_;       // The places that the last look found,
    std::span<const std::uint32_t> looked_;  // and those of them that are not reviewed.
    FeedPlace looked_at_;
    std::size_t stopped_by_look_ = 0;
    Instant stormy_until_;
    bool has_looked_ = false;
    std::vector<std::uint32_t> debtors_;  // The places whose open orders have come to need more.
    std::optional<FeedPlace> settling_;
    std::span<const std::uint32_t> untried_;  // These slots come before that,
    std::size_t debtors_to_settle_ = 0;       // and then so many of the debtors.
    Instant pass_due_;
    FeedPlace settled_;
    bool has_stops_ = false;
};

}  // namespace headroom::ledger
