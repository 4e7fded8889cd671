// What a cash or margin account may still open in one market, beside the portfolio's margin.
//
// Its equity must cover a part of all that it could come to hold: in each instrument, the larger of
// the long and the short position that its open orders may leave. Nothing nets between instruments.
// As with a broker's initial margin, this is tested when lots are granted, and not afterwards.
#pragma once

#include <map>

#include "ledger/books/books.h"
#include "ledger/prices/marks.h"

namespace headroom::ledger {

// What one lot is worth at the two ends of any doubt about its price.
struct LotWorth {
    double least = 0;
    double most = 0;
};
LotWorth lot_worth(InstrumentId id, const Reference& reference, const Marks& marks);

// Lots are granted by the least, and orders are blocked or cancelled by the most.
enum class PowerBound : std::uint8_t { least, most };

template <class Figure>
Figure bound_of(PowerBound bound, Figure one, Figure other) {
    return bound == PowerBound::least ? std::min(one, other) : std::max(one, other);
}

class MarketPower {
public:
    // It begins with the positions and the orders that the ledger has adopted. Sudden figures are
    // at that `end` of their doubts, or where they are. Each of the grade `apart` or more is where
    // it gives the bound.
    MarketPower(const Books& books, const Marks& marks, AccountId account, PowerBound bound,
                std::optional<std::size_t> end, bool with_adopted, std::span<const Price> ticks,
                Grade apart = Grade::wide);

    // `cost` is the sum of the lots' prices. Without one they count at the market.
    void add(InstrumentId id, Side side, Quantity lots, std::optional<double> cost);
    // Takes back all that add() was given in this instrument.
    void forget(InstrumentId id);

    [[nodiscard]] std::size_t instruments() const { return lines_.size(); }
    // The equity that is left over. It may be negative.
    [[nodiscard]] double excess() const { return static_cast<double>(excess_); }
    // The most lots of one more order. Those that only close need no equity.
    [[nodiscard]] Quantity lots_left(InstrumentId id, Side side, double price);

private:
    struct Orders {
        Quantity bought = 0;
        Quantity sold = 0;
        double cost = 0;
    };
    struct Line : Orders {
        double part = 0;  // Of its value, that equity must cover.
        double multiplier = 0;
        LotWorth worth;
        Quantity held = 0;
        Orders adopted;

        [[nodiscard]] double need(Side side, double lot) const;
        [[nodiscard]] double need(double lot) const {
            return std::max(need(Side::buy, lot), need(Side::sell, lot));
        }
        // With the need of one side alone, if that is given.
        [[nodiscard]] double excess(PowerBound bound, std::optional<Side> side = {}) const;
    };

    Line& line_of(InstrumentId id);
    // Of two costs, the one that gives the bound.
    [[nodiscard]] double cost_of(double one, double other) const {
        return -bound_of(bound_, -one, -other);
    }
    void edit(Line& line, const auto& change);

    const Reference& reference_;
    const Marks& marks_;
    const std::span<const Price> ticks_;  // Empty for those of the marks.
    const PowerBound bound_;
    const std::optional<std::size_t> end_;
    const Grade apart_;
    const double part_;
    std::map<InstrumentId, Line> lines_;
    long double excess_;  // A running sum, which thousands of changes must not blur.
};

}  // namespace headroom::ledger
