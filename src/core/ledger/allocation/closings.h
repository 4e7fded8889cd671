// Keeps reduce-only orders, on all gateways together, within the position.
//
// The right to close is granted on request, and never levelled. It buys no room. If other fills
// shrink the position below the rights that are out, the exchange is told how much may rest. It may
// only seem so, since an order's own fill can be booked before its gateway gives the right back.
// But the exchange has already taken that fill off the order, and so cancels nothing for it.
#pragma once

#include <map>

#include "ledger/leases/sessions.h"
#include "protocol/exchange.h"

namespace headroom::ledger {

class Closings {
public:
    Closings(Office& office, Sessions& sessions);

    void on_usage(Seat seat, const ClosingUsage& usage);
    void on_position_changed(AccountId id);
    void trim(Instant now);

private:
    // The most that one more order can be for, if the books and the gateways' reports can tell.
    [[nodiscard]] Quantity order_max(const AccountBook& book, const ClosingKey& key) const;
    bool add_excesses(AccountId id, TrimReduceOnly& trim);

    Office& office_;
    Sessions& sessions_;
    std::map<AccountId, Instant> due_;  // Accounts whose rights may be beyond their positions.
};

}  // namespace headroom::ledger
