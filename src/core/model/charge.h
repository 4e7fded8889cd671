// An order's charge: an upper bound on the margin that it can add, however it fills, plus the loss
// against the market that its price locks in.
#pragma once

#include <array>

#include "model/losses.h"
#include "protocol/reference.h"

namespace headroom::model {

// What one side of an instrument risks, for one unit. Eight bytes, so that a thread can publish it
// in one store.
struct alignas(8) SideQuote {
    float mark = 0;  // The instrument's value: in the band, the least to buy and the most to sell.
    float loss = 0;  // The worst loss of trading it at `mark`. Always above zero.
};

// Sound while the underlying stays within quote_band() of the price that it was made for.
struct Quote {
    SideQuote buy;
    SideQuote sell;

    [[nodiscard]] SideQuote of(Side side) const { return std::array{buy, sell}[raw(side) & 1]; }
};

double quote_band(const Contract& contract);
Quote quote_for(const Contract& contract, Price underlying_price);
// Sound as `quote` is, and also if the underlying has really moved by that part of its price's
// size.
Quote widened(Quote quote, const Contract& contract, Price underlying_price, double move);

// Always above zero. It saturates at money_max.
inline Money unit_charge(SideQuote quote, double multiplier, Side side, Price price) {
    const double over_mark = to_double(price) - quote.mark;
    const double through = over_mark * sign_of(side);
    const double locked_loss = (through + std::abs(through)) / 2;  // Or zero, with no branch.
    return std::max(Money{1}, money_above((quote.loss + locked_loss) * multiplier));
}

// How much less than its unit charge one lot can lose in each cell, on one side.
struct Reliefs {
    std::array<float, cells_max> by_cell{};
    Price centre;       // They go with any quote that was made for a price
    double reach = -1;  // within this fraction of that one.

    [[nodiscard]] bool go_with(Price quoted_at) const {
        return move_between(centre, quoted_at) <= reach;
    }

    // What open lots can lose. They may be cancelled, so they gain nowhere.
    void losses(Money unit_charge, double lots, CellLosses& losses) const {
        const double charge = to_double(unit_charge);
        for (std::size_t cell = 0; cell < cells_max; ++cell) {
            const double loss = charge - by_cell[cell];
            losses[cell] = lots * (loss > 0 ? loss : 0);
        }
    }
};

Reliefs reliefs_for(const Contract& contract, Price underlying_price, Side side);

// What an open order in a stock or a future must hold while its price stays within a range.
struct LinearHold {
    Money unit_charge;
    float scanned = 0;  // The part of that which it loses by its scan range, and no more.
    float low = 0;
    float high = 0;
};

// It is at least `least`, and has the part `spare` of the scan range on top of what it needs now.
LinearHold linear_hold(const Contract& contract, float price, Side side, Price limit, Money least,
                       double spare);

// As Reliefs::losses(), for such a hold.
void linear_losses(Side side, Money unit_charge, float scanned, double lots, CellLosses& losses);

// No lot is charged less than this part of its underlying's scan range.
inline constexpr double least_loss_part = 0.01;

inline constexpr double staleness_move_max = 0.25;

// How fast charges go stale. If an order was charged C, and its underlying has since moved by the
// fraction m (at most staleness_move_max), then its worst loss, which is what its fill can take
// off the limit, is now at most C x (1 + staleness x m).
double staleness(const Contract& contract);

}  // namespace headroom::model
