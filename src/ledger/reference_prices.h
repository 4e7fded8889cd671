// The prices that a shard's covers count from. They follow the market in steps.
#pragma once

#include "model/quote_book.h"
#include "protocol/budget.h"

namespace headroom::ledger {

class ReferencePrices {
public:
    // Takes in instruments that it doesn't have yet, and adds their prices to `moved`.
    void extend(const Reference& reference, std::span<const Price> market,
                std::vector<ReferencePrice>& moved);
    void notice(std::span<const Price> market, std::span<const InstrumentId> changed);
    // If something has moved far enough, catches up with the market and returns true.
    bool rebase(Instant now, std::span<const Price> market, std::vector<ReferencePrice>& moved);
    void list(std::vector<ReferencePrice>& prices) const;

    [[nodiscard]] std::span<const Price> all() const { return prices_; }
    [[nodiscard]] const model::QuoteBook& quotes() const { return quotes_; }
    // The sum of each step's largest move. No price has moved further between two readings.
    [[nodiscard]] double odometer() const { return odometer_; }
    [[nodiscard]] bool storm(Instant now) const { return now < storm_until_; }

private:
    std::vector<Price> prices_;
    std::vector<InstrumentId> underlyings_;
    model::QuoteBook quotes_;
    double odometer_ = 0;
    bool due_ = false;
    Instant rebased_at_;
    Instant storm_until_;
};

}  // namespace headroom::ledger
