// The quotes of all instruments, made again whenever an underlying leaves a quote's band.
#pragma once

#include <span>
#include <vector>

#include "model/charge.h"

namespace headroom::model {

class QuoteBook {
public:
    // Takes in the instruments that it doesn't have yet, and adds them to `requoted`.
    void extend(const Reference& reference, std::span<const Price> prices,
                std::vector<InstrumentId>& requoted);
    void move(InstrumentId underlying, Price price, std::vector<InstrumentId>& requoted);

    [[nodiscard]] const Quote& quote(InstrumentId id) const { return quoted_[raw(id)].quote; }
    [[nodiscard]] Money unit_charge(InstrumentId id, Side side, Price price) const {
        const Quoted& quoted = quoted_[raw(id)];
        const SideQuote quote = side == Side::buy ? quoted.quote.buy : quoted.quote.sell;
        return model::unit_charge(quote, quoted.multiplier, side, price);
    }
    // The largest staleness() of any instrument.
    [[nodiscard]] double staleness_max() const { return staleness_max_; }

private:
    struct Quoted {
        Quote quote;
        double multiplier = 0;
    };
    struct Derived {
        InstrumentId id{};
        Price quoted_at;
        double band = 0;
        Contract contract;
    };

    std::vector<Quoted> quoted_;
    std::vector<std::vector<Derived>> by_underlying_;
    double staleness_max_ = 0;
};

}  // namespace headroom::model
