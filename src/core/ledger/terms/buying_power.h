// What a cash or margin account may still open, wherever its doubted prices truly are.
//
// Sudden steps are all true or all false together, as for its room, so that a fall of the whole
// market stops no hedged book.
#pragma once

#include "ledger/terms/market_power.h"

namespace headroom::ledger {

// The functions are those of MarketPower, in the market that gives the bound.
class BuyingPower {
public:
    // Any `ticks` stand in for those of the marks, and must outlive it.
    BuyingPower(const Books& books, const Marks& marks, AccountId account, PowerBound bound,
                bool with_adopted = true, std::span<const Price> ticks = {});

    void add(InstrumentId id, Side side, Quantity lots, std::optional<double> cost);
    void forget(InstrumentId id);

    [[nodiscard]] std::size_t instruments() const {
        return markets_.size() * markets_.front().instruments();
    }
    [[nodiscard]] double excess() const;
    [[nodiscard]] Quantity lots_left(InstrumentId id, Side side, double price);

private:
    PowerBound bound_;
    std::vector<MarketPower> markets_;
};

}  // namespace headroom::ledger
