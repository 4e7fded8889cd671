// Instruments' quotes, each made again only when it is asked for and its underlying has left its
// band.
//
// A gateway trades few of the firm's options at any moment, and on a wild day all of them leave
// their bands many times a second. Quoting them all took a third of its agent's time.
#pragma once

#include "base/huge_pages.h"
#include "model/charge.h"

namespace headroom::model {

// In floats, so that all who compare a price with it agree.
struct PriceRange {
    float low = 1;
    float high = 0;

    [[nodiscard]] static float rounded(Price price) { return static_cast<float>(to_double(price)); }
    [[nodiscard]] bool holds(float price) const { return low <= price && price <= high; }
};

struct alignas(32) Quoted {
    Quote quote;
    PriceRange band;  // Of the underlying's price.
    Price at;

    // False if the quote still holds.
    bool follow(const Contract& contract, Price price) {
        if (band.holds(PriceRange::rounded(price))) return false;
        const double reach = std::abs(to_double(price)) * quote_band(contract);
        quote = quote_for(contract, price);
        band = {static_cast<float>(to_double(price) - reach),
                static_cast<float>(to_double(price) + reach)};
        at = price;
        return true;
    }
};

using QuoteCache = Table<Quoted>;  // By index.

}  // namespace headroom::model
