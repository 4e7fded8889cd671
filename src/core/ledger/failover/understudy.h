// Values the accounts that gateways hold, on a standby, while it waits to be sure that the leader
// is gone.
//
// That takes tens of milliseconds, which would otherwise add to every failover. A leader does what
// is left in slices, but needs the accounts' states at once, so those come first.
#pragma once

#include "ledger/books/books.h"
#include "ledger/failover/activity.h"
#include "ledger/holders/account_states.h"

namespace headroom::ledger {

// A model makes its tables when they are first used, which would add 50 ms to a takeover.
void warm_tables(const model::Model& model, const Reference& reference);

class Understudy {
public:
    Understudy(const model::Model& model, const Books& books, const Activity& activity,
               prices::Client& market);

    // It may then be set aside. Marks for very many instruments take long to make.
    void forget_accounts();
    // After that, it catches up with the books and the market.
    void resume(prices::Client& market);

    // Call it for each record that the books take. It is false if no valuation is of use.
    template <class Record>
    [[nodiscard]] bool survives(const Record& record) {
        using namespace records;
        if constexpr (is_one_of<Record, Joined, Granted, Allotted, Reported, FillsReported,
                                FillsRisen, SlackLent, SlackEarmarked, GivenUp, Sealed, MarksNoted,
                                VolatilitiesNoted, BeliefsNoted, InterimsNoted, SuspicionNoted,
                                GuessesNoted, StocksFollowed, CeilingSet, LoansBarred, VenueNamed,
                                WatchNoted, AnchorsNoted, HoldingsNoted, CloseStepsNoted>) {
            return true;
        } else if constexpr (is_one_of<Record, ClosingMoved>) {
            if (!counts_orders(record.key.right)) forget(record.key.account);
            return true;
        } else if constexpr (is_one_of<Record, RunStarted, RunCompleted, LimitChanged>) {
            forget(record.account);
            return true;
        } else {
            return false;
        }
    }
    [[nodiscard]] bool survives(const records::Dropped& record);

    // Values a few more accounts. Once it has bid, that would hold up each step of the election.
    void rehearse(Instant now, double price_threshold, bool has_bid = false);
    [[nodiscard]] bool has_states() const { return stated_ == states.size(); }
    [[nodiscard]] bool is_ready() const { return next_ == states.size(); }

    // A leader starts from these. Until then the caller keeps the marks at the market.
    Marks marks;
    AccountStates states;
    const Activity& activity;

private:
    template <class Record, class... Kinds>
    static constexpr bool is_one_of = (std::is_same_v<Record, Kinds> || ...);

    void forget(AccountId id);
    // Gives the work that it took.
    std::size_t value(Instant now, std::size_t place, double price_threshold);

    const Books& books_;
    std::vector<std::uint32_t> busiest_;  // These are valued first.
    std::size_t stated_ = 0;              // All before this place have a state if they need one,
    std::size_t next_ = 0;                // and all before this one are valued.
};

}  // namespace headroom::ledger
