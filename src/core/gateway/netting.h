// What the legs of an open spread can lose together. The check and the agent share this.
//
// An open order gains nowhere, since it may be cancelled. But no leg trades without the others, so
// here they offset each other first, and only their sum is kept from showing a gain.
//
// Netting makes nothing safer against a move that no scenario has, such as one month's price
// alone. So each leg keeps its own charge, and brings the slope of all that it may lose or stop
// gaining.
#pragma once

#include "gateway/jump_charge.h"

namespace headroom::gateway {

struct Netted {
    model::RoughLosses losses{};
    model::ByWay<Money> slope{};
    float worst = 0;
    float unproved = 0;  // It may truly lose so much less, in any scenario.
    Money charges;       // What its legs hold, each as if it stood alone.
};

class Netting {
public:
    struct Leg {
        const InstrumentLine& line;
        Side side = Side::buy;
        Price price;
        double lots = 0;
        Money unit_charge;
        model::Mark mark;
        MarkSpan span;
        float guess = 0;
        float discount = 0;                           // If it bears one.
        const model::OptionValues* values = nullptr;  // At its mark, if they are at hand.
    };

    explicit Netting(Netted& netted) : netted_(netted = {}) {}

    void add(const Leg& leg);
    // Call it after the last leg.
    void finish();

private:
    Netted& netted_;
    double through_ = 0;  // How far the net price is on the wrong side of the market, in money.
    double size_ = 0;     // No partial sum is above this.
    double rounding_ = 0;
    bool is_sure_ = true;
};

}  // namespace headroom::gateway
