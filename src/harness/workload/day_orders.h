// The orders of a day's traders.
//
// An account plans its bursts by itself, from first to last, so it can close what it opened and
// move between gateways. A burst's orders follow from the burst alone, so each gateway's can then
// be made without those of the others.
#pragma once

#include <functional>
#include <span>

#include "workload/day_market.h"

namespace headroom::workload {

enum class Style : std::uint8_t {
    maker,       // Quotes both sides of hundreds of stocks.
    fund,        // Sends baskets, and hedges some with the index future.
    futures,     // Works ladders and spreads in a few futures.
    options,     // Quotes whole series, and trades spreads and hedged options.
    small,       // Opens, closes and flips positions, an order at a time.
    wholesaler,  // Quotes thousands of stocks and their options, on every gateway.
};

inline constexpr double wholesale_option_chance = 0.22;  // That a burst is for options.

struct DayTrader {
    Style style = Style::small;
    double order_risk = 0;  // Its mean order's value x scan range, before rounding to whole lots.
    double patience = 1;    // Its orders' lifetimes, against those on the tape.
    std::vector<InstrumentId> names;    // The favourites first.
    std::vector<InstrumentId> options;  // A wholesaler's.
};

struct Burst {
    std::int64_t time_us = 0;
    AccountId account{};
    std::uint32_t number = 0;  // Among the account's.
    std::uint16_t gateway = 0;
    std::uint16_t orders = 1;
    // A small account has chosen its one order already.
    InstrumentId instrument{};
    std::int32_t lots = 0;  // Negative for a sale.
    bool fills = false;
};

// An order's size against the mean, and its lifetime in seconds, for a `fraction` from 0 to 1.
double tape_size(double fraction);
double tape_life_s(double fraction);

// Whole lots, and at least one.
std::int32_t lots_for(double risk, const Contract& contract);
// The nearest number that is not zero.
std::int32_t whole_lots(double lots);

// Gives the sink all the bursts' orders, in time order. The bursts must be in that order too.
void play_bursts(const Recipe& recipe, const DayMarket& market, std::span<const DayTrader> traders,
                 std::span<const Burst> bursts,
                 const std::function<void(const ScheduledOrder&)>& sink);

}  // namespace headroom::workload
