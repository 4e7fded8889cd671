// The volatilities that were read from options' prices. Each is only as true as the underlying's
// price that it was read against, which may have been a false print, or late.
//
// So once the underlying has left that price, the reading is unproved. If the price came by a step
// and the underlying steps back, the quote changes the volatility only as far as it does at both.
// See journal/bugs/volatility-from-a-false-print.md.
#pragma once

#include <map>

#include "model/figures.h"

namespace headroom::publish {

// An option's last price, which was under the model's value.
struct Underpriced {
    Price price;
    float discount = 0;  // At the time.
};

class Readings {
public:
    struct Worth {
        double volatility = 0;
        std::optional<Underpriced> underpriced;
    };
    struct Unproved {
        InstrumentId option{};
        std::optional<Worth> instead;
    };

    // `before` is the last price, or else the contract's.
    std::vector<Unproved> on_price(const Contract& underlying, Price before, Price price);
    // `before` was in force until this quote, which gives `read` at the underlying's last price.
    void on_quote(InstrumentId id, const Contract& option, Price quote, double read, Worth before);
    // An instrument's figure is vouched for, or has come in another way.
    void settle(InstrumentId id, const Contract& contract);

private:
    struct Reading {
        float read_at = 0;
        std::optional<Price> left_from;  // The underlying's, at the time.
        double read = 0;
        Worth before;  // The underlying's step.
        Worth if_false;
        bool is_unproved = false;
    };
    struct Underlying {
        float first = 0;  // Of its present stay.
        float last = 0;
        std::optional<Price> left_from;  // If that began with a step.
        std::map<InstrumentId, Reading> readings;
    };

    Underlying& underlying_of(const Contract& contract);

    std::vector<Underlying> underlyings_;  // By index.
};

}  // namespace headroom::publish
