// The work that the shard's word on prices waits for: a look at holdings, and the reviews of the
// accounts whose open orders may have come to need more.
//
// A few accounts send nearly all orders, and the others need nearly all reviews. So each lane has a
// word of its own. The express lane's work comes first, and only that holds up a beat. The common
// lane's goes on in short rounds between beats. See journal/two-words.md and prompt-words.md.
#pragma once

#include "ledger/effort.h"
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
        Effort& effort;
        Lookahead ahead;
        // Reviews the accounts in these places, and gives how many that has stopped.
        std::function<std::size_t(Instant, std::span<const std::uint32_t>)> review;
    };

    PriceTurn(Parts parts, const Policies& policies);

    // Call it after a review of the account, before its terms go out.
    void set_lane(std::uint32_t place);
    // The account's open orders have come to need so much more.
    void on_new_debt(AccountId id, double added, bool is_steeper = false);
    // One slice of each job. Between beats, only what the last left unfinished. With `holds_word`,
    // no look is vouched for.
    void work(Instant now, bool is_beat, bool holds_word);
    // Their stops can't wait until a backlog of reports is read.
    [[nodiscard]] bool has_express_debtors() const { return !express_.debtors.empty(); }
    void review_express_debtors(Instant now);

    [[nodiscard]] const Vouched& vouched() const { return vouched_; }
    // The express lane has begun on a look, or on blind spots, that one slice did not finish.
    [[nodiscard]] bool is_late() const { return !express_.looked.empty() || express_.settling; }
    // Its word waits for the next call.
    [[nodiscard]] bool is_awaited() const { return is_late() || has_express_debtors(); }
    // Either word does.
    [[nodiscard]] bool is_unfinished() const {
        return is_awaited() || common_.has_beat || !common_.looked.empty() || common_.settling ||
               !common_.debtors.empty();
    }
    // There are more reviews than a beat has time for.
    [[nodiscard]] bool is_behind() const;
    // Open orders have stopped an account since the last call. No other gateway's guard sees those
    // until `blind_max`, so that can't wait for a beat.
    [[nodiscard]] bool take_stops() { return std::exchange(has_stops_, false); }
    [[nodiscard]] bool has_looked() const { return express_.has_looked && common_.has_looked; }
    // Many accounts are being stopped for prices.
    [[nodiscard]] bool is_stormy(Instant now) const { return now < stormy_until_; }

private:
    using List = std::vector<std::uint32_t>;

    // The work for one lane's accounts.
    struct Track {
        Lane lane{};
        Duration delay{};  // See Policies.
        Covered covered;
        bool has_beat = false;  // It has yet to take up the last one.

        Instant look_due;
        List found;                             // The places that the last look found,
        std::span<const std::uint32_t> looked;  // and those of them that are not reviewed.
        FeedPlace looked_at;
        Instant reviews_due;
        std::size_t stopped_by_look = 0;
        bool has_looked = false;

        List debtors;                       // The places whose open orders have come to need more.
        std::optional<FeedPlace> settling;  // The word comes to this after
        List untried;                       // these slots, from the back,
        List blinded;                       // the places among them that need a review,
        std::size_t debtors_to_settle = 0;  // and so many of the debtors.
        Instant tries_due;
        Instant pass_due;
    };

    struct Reviewed {
        std::size_t count = 0;
        std::size_t stopped = 0;
    };

    Reviewed review_some(Instant now, const Track& track, const char* name,
                         std::span<const std::uint32_t> places);
    void work_on(Instant now, Track& track, bool holds_word);
    void begin_look(Instant now, Track& track);
    void follow_prices(Instant now, Track& track, bool holds_word);
    void begin_settling(Instant now, Track& track);
    void try_blind_spots(Instant now, Track& track);
    void review_debtors(Instant now, Track& track);

    Parts with_;
    const std::size_t slice_max_;
    const std::size_t tries_max_;
    const double express_orders_per_s_;
    Track express_;
    Track common_;
    Vouched vouched_;
    Instant stormy_until_;
    bool has_stops_ = false;
};

}  // namespace headroom::ledger
