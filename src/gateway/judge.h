// Decides one order: the rules, the charge, the debit and the guards.
#pragma once

#include <functional>

#include "gateway/board.h"

namespace headroom::gateway {

using Clock = std::function<Instant()>;

class Judge {
public:
    Judge(Board& board, const Settings& settings, const Clock& clock)
        : board_(board), clock_(clock), market_collar_(settings.market_collar) {}

    // Applies the rules that don't depend on budget, and sets the answer's charges and price.
    // Only the first look at an order `counts` for the duplicate and rate rules.
    [[nodiscard]] Reason price(const Order& order, Answer& answer, bool counts);

    // Takes a priced order's charge, unless a guard says no, and sets the answer's time.
    [[nodiscard]] Reason spend(const Order& order, Answer& answer);

private:
    Reason count_order(AccountLine& line, const ShardLine& shard, const Order& order);
    Reason spend_money(AccountLine& line, const Order& order, Answer& answer);
    Reason spend_closable(AccountLine& line, const Order& order, Answer& answer);
    Reason check_guards(const AccountLine& line, const Order& order, Answer& answer);

    Board& board_;
    const Clock& clock_;
    double market_collar_;
};

}  // namespace headroom::gateway
