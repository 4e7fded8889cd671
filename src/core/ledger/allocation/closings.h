// Keeps reduce-only orders within the position, and all orders within a position limit, on all
// gateways together.
//
// The right to close is granted on request, and never levelled. It buys no room. If other fills
// shrink the position below the rights that are out, the exchange is told how much may rest. It may
// only seem so, since an order's own fill can be booked before its gateway gives the right back.
// But the exchange has already taken that fill off the order, and so cancels nothing for it. It is
// also told the position, since only it knows in time which orders would trade first.
//
// In an account with a position limit, every other order needs the right to trade. Both rights
// count against the limit, as either order may fill last. A gateway that uses this right is kept
// stocked with a little, which is recalled when another runs short.
#pragma once

#include <map>

#include "ledger/allocation/position_teller.h"
#include "ledger/leases/sessions.h"
#include "protocol/exchange.h"

namespace headroom::ledger {

class Closings {
public:
    Closings(Office& office, Sessions& sessions);

    void on_report(Instant now, Seat seat, std::span<const ClosingUsage> report);
    void on_position_changed(AccountId id);
    void on_rules_changed();
    void trim(Instant now);

private:
    struct Limit {
        Quantity position_max = 0;
        // Gateways report the orders that they already have open when they apply this version.
        std::uint64_t counted_from = 0;
        Instant short_until;  // Stocks would take what some order is waiting for.
    };

    // What the position leaves for orders of this side, less `use` of each stake that counts.
    template <class Use>
    [[nodiscard]] Quantity left_of(const ClosingKey& key, const Use& use) const;
    // What may be granted of both rights together, and of this one.
    [[nodiscard]] Quantity left_to_trade(ClosingKey key) const;
    [[nodiscard]] Quantity left_to_grant(const ClosingKey& key) const;
    // The most that one more order can be for, if the books and the gateways' reports can tell.
    [[nodiscard]] Quantity order_max(const ClosingKey& key) const;
    [[nodiscard]] std::uint32_t exchange_of(const ClosingKey& key) const;
    [[nodiscard]] bool awaits_fills(const ClosingKey& key) const;
    [[nodiscard]] bool is_counted(const Limit& limit, const ClosingKey& key) const;
    void book(Session& session, const ClosingUsage& usage);
    void serve(Instant now, Session& session, const ClosingUsage& usage);
    void grant(Session& session, Quantity quantity, ClosingGrant grant);
    bool answer(Session& session, const ClosingUsage& usage);
    void stock(Session& session, const ClosingUsage& usage, Quantity asked);
    bool take_back_stocks(const ClosingKey& key, ClosingGrant word);
    bool add_excesses(AccountId id, TrimReduceOnly& trim);
    bool stop_beyond_limit(AccountId id);

    Office& office_;
    Sessions& sessions_;
    PositionTeller teller_{office_};
    std::map<AccountId, Limit> limits_;
    std::map<AccountId, Instant> due_;  // Accounts whose rights may be beyond their positions.
};

}  // namespace headroom::ledger
