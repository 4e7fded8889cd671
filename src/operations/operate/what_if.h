// What a risk run would find if an order filled, or prices moved, or both, and whether the check
// has room for that order now. It changes nothing.
#pragma once

#include "ledger/outlook.h"
#include "operate/account.h"

namespace headroom::operate {

struct Figures {
    Money equity;
    Money margin;
    Money room;  // In the worst scenario, with the open orders at the same prices.
    double usage = 0;
};

// By margin, credit limits and buying power. No control is applied.
struct OrderFit {
    enum class Verdict : std::uint8_t { yes, maybe, no };

    Quantity lots = 0;
    ledger::LargestOrder largest;
    std::string bound_by;  // What gives `largest.max`, unless that is the account's room.

    void bound(Quantity sure, Quantity most, std::string cause) {
        largest.min = std::min({largest.min, sure, most});
        if (most >= largest.max.value_or(order_quantity_max)) return;
        largest.max = most;
        bound_by = std::move(cause);
    }

    [[nodiscard]] Verdict verdict() const {
        if (lots > 0 && lots <= largest.min) return Verdict::yes;
        return std::max<Quantity>(lots, 1) > largest.max.value_or(order_quantity_max)
                   ? Verdict::no
                   : Verdict::maybe;
    }
};

struct WhatIf {
    Figures now;  // A run at present prices, with every fill so far.
    Figures then;
    bool prices_fresh = false;
    std::optional<OrderFit> order;
    Money unlisted;              // Both rooms may be up to this much too low.
    Reason stop = Reason::none;  // These two are as in a RoomView.
    bool has_doubts = false;
    bool lacks_credit = false;  // The shard that has the credit limits did not answer.
};

// `texts` has `account`; `side`, `symbol` and perhaps `quantity` and `price`, for an order; and
// `move`, a fraction, with perhaps the one `underlying` that makes it. The order fills first. With
// no quantity, it is the largest that is sure to pass.
Result<WhatIf> what_if(Session& session, std::map<std::string, std::string> texts,
                       Duration timeout);

}  // namespace headroom::operate
