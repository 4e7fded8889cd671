// What `full` adds to a day: accounts at their limits, and wholesalers with very large books.
#pragma once

#include "workload/day_orders.h"

namespace headroom::workload {

// An account's place in the firm.
struct Part {
    Style style = Style::small;
    double orders = 0;
    bool full = false;   // It wants about all of its limit.
    bool leads = false;  // It is one of the three of Rush::makers.
};

// Fills every tenth account, and makes wholesalers of the market makers among them. It moves
// orders between the parts until the full ones send a quarter and a fifth are for options.
void fill_a_tenth(std::span<Part> parts);

// Makes full wholesalers of the first three market makers, and gives them half of all orders.
void let_three_makers_lead(std::span<Part> parts);
inline constexpr double leading_fullness = 1 / 0.95;

// A full account's limit, against what it needs.
inline double draw_fullness(Dice& dice) { return 1 / dice.between(0.85, 1.05); }

// Gives a wholesaler its names, and returns its holdings: every one of its stocks, and whole series
// of options, each hedged with its underlying.
std::vector<Position> open_wholesaler(Dice& dice, const DayMarket& market, DayTrader& trader,
                                      double gross_risk);

}  // namespace headroom::workload
