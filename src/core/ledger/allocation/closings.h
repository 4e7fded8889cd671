// Keeps reduce-only orders within the position, and all orders within their terms, on all
// gateways together.
//
// The right to close is granted on request, and never levelled. It buys no room. If other fills
// shrink the position below the rights that are out, the exchange is told how much may rest. It may
// only seem so, since an order's own fill can be booked before its gateway gives the right back.
// But the exchange has already taken that fill off the order, and so cancels nothing for it. It is
// also told the position, since only it knows in time which orders would trade first.
//
// Where terms count lots, every other order needs the right to trade. Both rights
// count against the limit, as either order may fill last. A gateway that uses this right is kept
// stocked with a little, which is recalled when another runs short. Buying power is shared
// by all instruments, so an account that has it gets stocks only of its cash and of what it holds.
#pragma once

#include <map>
#include <set>

#include "ledger/allocation/position_teller.h"
#include "ledger/allocation/shared_trims.h"
#include "ledger/leases/sessions.h"
#include "ledger/terms/buying_power.h"
#include "protocol/excess.h"
#include "protocol/exchange.h"

namespace headroom::ledger {

class Closings {
public:
    Closings(Office& office, Sessions& sessions, const Marks& marks);

    void on_report(Instant now, Seat seat, std::span<const ClosingUsage> report);
    void on_position_changed(AccountId id);
    void on_orders(const OrdersAnswer& answer) { shared_trims_.on_answer(answer); }
    void trim(Instant now);
    // See BuyingPower::excess(). Empty while any order or fill of the account is unknown.
    [[nodiscard]] std::optional<double> excess_of(AccountId id) const;
    // With the orders that gateways have reported, and at the best of any doubt.
    [[nodiscard]] BuyingPower resting_power(AccountId id) const;

    // These two are in closings_cash.cpp. Whether gateways could spend cash that the account would
    // lack without this amount.
    [[nodiscard]] bool has_lent(AccountId id, Money amount) const;
    // If so, it takes that back, and lends none for a while.
    bool recall_for_withdrawal(Instant now, AccountId id, Money amount);

private:
    // With all that is granted.
    struct GrantedPower {
        BuyingPower power;
        std::set<InstrumentId> unpriced;  // It means nothing while any cost is unknown.
    };
    // Each takes a look at the whole account, so one serves all of a report's orders.
    struct Powers {
        std::optional<GrantedPower> granted;
        std::optional<BuyingPower> resting;
        std::optional<bool> has_prices;
        std::optional<double> idle_cash;
        bool wants_cash = false;
    };

    // For another look at a whole account.
    [[nodiscard]] bool has_time() const;
    [[nodiscard]] ClientTerms terms_of(const ClosingKey& key) const;
    // With what rests for sure.
    [[nodiscard]] bool knows_all_of(AccountId id) const;
    [[nodiscard]] GrantedPower granted_power(AccountId id) const;
    void add_granted(std::span<const ClosingStake> stakes, GrantedPower& granted) const;
    void count_again(const ClosingKey& key, GrantedPower& granted) const;
    // What the tightest rule leaves for such orders, less `use` of each stake that counts.
    template <class Use>
    [[nodiscard]] ClientTerms::Bound left_of(const ClosingKey& key, const Use& use) const;
    template <class Use>
    [[nodiscard]] Quantity left_within(Quantity bound, const ClosingKey& key, const Use& use) const;
    [[nodiscard]] Quantity left_to_grant(const ClosingKey& key) const;
    [[nodiscard]] Quantity resting_of(const ClosingStake& stake) const;
    // The most that one more order can be for, if the books and the gateways' reports can tell.
    [[nodiscard]] ClientTerms::Bound order_max(const ClosingKey& key) const;
    [[nodiscard]] bool awaits_fills(const ClosingKey& key) const;
    [[nodiscard]] bool is_counted(AccountId id, std::uint32_t exchanges) const;
    void book(Session& session, const ClosingUsage& usage);
    void serve(Instant now, Session& session, const ClosingUsage& usage, Powers& powers);
    void grant(Session& session, Quantity quantity, ClosingGrant grant);
    bool answer(Session& session, const ClosingUsage& usage);
    // False if it lacks what stocks may hold.
    bool answer_by_power(Instant now, Session& session, const ClosingUsage& usage, Powers& powers);
    void stock(Session& session, const ClosingUsage& usage, Quantity left);
    // What its buys would pay for one unit each. Empty if that is unknown.
    [[nodiscard]] std::optional<double> cost_of(const ClosingStake& stake, Seat seat) const;
    [[nodiscard]] Quantity left_to_close(const ClosingKey& key) const;

    // These six are in closings_cash.cpp.
    [[nodiscard]] bool has_cash_out(AccountId id) const;
    // What no order or stock has a claim on. Empty if that is unknown, or if prices bear on it.
    [[nodiscard]] std::optional<double> idle_cash(AccountId id) const;
    double count_idle_cash(AccountId id);  // As a part of the turn's work. Zero if there is none.
    Quantity lots_for_idle_cash(const ClosingKey& key, double price, Powers& powers);
    void stock_cash(Instant now, Session& session, AccountId id);
    void take_back_cash(AccountId id);

    // An order waits for lots that stocks may hold.
    void recall_for(Instant now, const ClosingKey& key);
    bool take_back_stocks(const ClosingKey& key, ClosingGrant word);
    // Empty while rights are out that no open order is known to hold.
    [[nodiscard]] std::optional<Excess> excess_in(const ClosingKey& key) const;
    void tell_excess(Session& session, const ClosingKey& key);
    bool add_excesses(Instant now, AccountId id, TrimReduceOnly& trim);
    bool stop_beyond_limit(AccountId id);

    Office& office_;
    Sessions& sessions_;
    const Marks& marks_;
    PositionTeller teller_{office_};
    SharedTrims shared_trims_{office_};
    std::size_t instruments_valued_ = 0;        // For buying power, in this turn.
    std::uint64_t counted_by_all_ = 0;          // A version of the terms.
    std::map<AccountId, Instant> short_until_;  // Stocks would take what some order is waiting for.
    std::map<AccountId, Instant> due_;  // Accounts whose rights may be beyond their positions.
};

}  // namespace headroom::ledger
