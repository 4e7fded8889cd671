// Cancels the orders of a cash or percentage account that a withdrawal has left without buying
// power.
#pragma once

#include "ledger/limits/inquests.h"
#include "ledger/prices/marks.h"

namespace headroom::ledger {

class PowerCalls {
public:
    PowerCalls(Office& office, const Marks& marks, Inquests& inquests)
        : office_(office), marks_(marks), inquests_(inquests) {}

    void on_withdrawal(Instant now, AccountId id);
    void on_tick(Instant now);
    void on_evidence(Instant now, AccountId id, const Inquests::Evidence& evidence);

private:
    [[nodiscard]] std::optional<std::vector<Token>> beyond_power(
        AccountId id, const std::vector<RestingOrder>& orders) const;

    Office& office_;
    const Marks& marks_;
    Inquests& inquests_;
    // By then, every order that was approved with the old cash is at its exchange.
    std::map<AccountId, Instant> settled_at_;
    Instant ask_at_;
};

}  // namespace headroom::ledger
