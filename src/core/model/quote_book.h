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
    void move(InstrumentId underlying, Price price, std::vector<InstrumentId>& requoted) {
        if (raw(underlying) >= steady_.size() || steady_[raw(underlying)].holds(price)) return;
        requote(underlying, price, requoted);
    }

    [[nodiscard]] const Quote& quote(InstrumentId id) const { return quoted_[raw(id)].quote; }
    [[nodiscard]] Money unit_charge(InstrumentId id, Side side, Price price) const {
        const Quoted& quoted = quoted_[raw(id)];
        return model::unit_charge(quoted.quote.of(side), quoted.multiplier, side, price);
    }
    [[nodiscard]] double multiplier(InstrumentId id) const { return quoted_[raw(id)].multiplier; }
    // The underlying's price that the quote was made for.
    [[nodiscard]] Price quoted_at(InstrumentId id) const { return quoted_[raw(id)].at; }

private:
    struct Quoted {
        Quote quote;
        double multiplier = 0;
        Price at;
    };
    struct Range {
        Price low{INT64_MIN};
        Price high{INT64_MAX};

        [[nodiscard]] bool holds(Price price) const { return low <= price && price <= high; }
        void narrow_to(Range other) {
            *this = {std::max(low, other.low), std::min(high, other.high)};
        }
    };
    struct Derived {
        Range band;  // Of the underlying's price.
        InstrumentId id{};
        int left_toward = 0;  // Which way the price left the band before this one.
        Contract contract;
    };

    void requote(InstrumentId underlying, Price price, std::vector<InstrumentId>& requoted);
    void quote_at(Derived& derived, Price price);

    std::vector<Quoted> quoted_;
    std::vector<std::vector<Derived>> by_underlying_;
    std::vector<Range> steady_;  // By underlying: where all of its instruments' quotes hold.
};

}  // namespace headroom::model
