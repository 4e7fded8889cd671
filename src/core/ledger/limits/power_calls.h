// Cancels the orders of a cash or percentage account that a withdrawal has left without buying
// power.
#pragma once

#include "ledger/limits/inquests.h"
#include "ledger/terms/buying_power.h"

namespace headroom::ledger {

class PowerCalls {
public:
    PowerCalls(Office& office, const Marks& marks, Inquests& inquests);

    // `excess` is the buying power that it has left, if that is known.
    void on_withdrawal(AccountId id, std::optional<double> excess);
    void on_tick(Instant now);
    void on_evidence(Instant now, AccountId id, const Inquests::Evidence& evidence);

private:
    [[nodiscard]] std::vector<Token> beyond_power(AccountId id, PowerBound bound,
                                                  const std::vector<RestingOrder>& orders,
                                                  std::span<const Price> ticks) const;
    [[nodiscard]] std::optional<std::vector<Price>> ticks_for(
        AccountId id, const std::vector<RestingOrder>& orders) const;
    [[nodiscard]] bool has_prices(Instant now) const;
    void settle(AccountId id);

    Office& office_;
    const Marks& marks_;
    Inquests& inquests_;
    // By then, every order that was approved with the old cash is at its exchange. It is blank
    // until the first question.
    std::map<AccountId, Instant> settled_at_;
    Instant ask_at_;
};

}  // namespace headroom::ledger
