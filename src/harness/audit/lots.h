// What orders and fills are worth in each of the model's cells.
#pragma once

#include "model/scenarios.h"
#include "model/underlyings.h"

namespace headroom::audit {

using model::ByCell;
using model::ByScenario;

struct Spread;

// An open order or a fill.
struct Lot {
    InstrumentId instrument{};
    Quantity quantity = 0;  // Negative to sell.
    Price price;
    // The part of an open order's quantity that a pending amend adds at a better price.
    Quantity added = 0;
    Price added_price{};
    // It is this spread's last leg, and stands for as much of all the others.
    const Spread* spread = nullptr;

    // Each has one price. The second is mostly empty.
    [[nodiscard]] std::array<Lot, 2> parts() const {
        return {{{instrument, quantity - added, price}, {instrument, added, added_price}}};
    }
    [[nodiscard]] Lot reversed() const {
        return {instrument, -quantity, price, -added, added_price, spread};
    }
    friend bool operator==(const Lot&, const Lot&) = default;
};

struct Spread {
    std::vector<Lot> legs;  // As they were ordered.
};
// Of a lot that stands for a spread.
std::vector<Lot> legs_of(const Lot& last);

// What one order holds, before and after some event. Both are in the same instrument.
struct Swap {
    Lot before;
    Lot after;

    [[nodiscard]] bool is_of_spread() const {
        return before.spread != nullptr || after.spread != nullptr;
    }
};

// An underlying's price, and its option's volatility. Zero stands for the contract's.
struct Quote {
    Price price;
    Price volatility{};

    friend bool operator==(Quote, Quote) = default;
};

inline double value_at(const Contract& contract, Quote quote, model::Shock shock = {}) {
    return model::Pricer(model::at_tick(contract, quote.volatility), quote.price, shock).at().value;
}

// One unit of an instrument, before the multiplier, at one quote.
struct Values {
    Values() = default;
    Values(const Contract& contract, Quote quote);

    double now = 0;
    ByCell shocked{};
};

// A passive price earns no credit: such an order is valued as if it traded at the market.
inline double open_loss(double sign, double price, double now, double shocked) {
    return std::max(0.0, std::max(sign * price, sign * now) - sign * shocked);
}
inline double sign_of(const Lot& lot) { return lot.quantity < 0 ? -1 : 1; }
inline double units_of(const Lot& lot, const Contract& contract) {
    return static_cast<double>(std::abs(lot.quantity)) * contract.multiplier;
}

// Adds `times` (1 or -1) what the open order loses.
void add_open_loss(ByCell& losses, const Lot& order, double times, const Contract& contract,
                   const Values& values);

// Adds up open orders in one instrument. Passive ones all lose alike, so they are valued as one.
class OpenLosses {
public:
    OpenLosses(const Contract& contract, const Values& values, const ByCell& start = {})
        : contract_(contract), values_(values), losses_(start) {}

    void add(const Lot& order) {
        if (order.added != 0 || sign_of(order) * (to_double(order.price) - values_.now) > 0) {
            add_open_loss(losses_, order, 1, contract_, values_);
        } else {
            passive_[order.quantity < 0 ? 1 : 0].quantity += order.quantity;
        }
    }
    [[nodiscard]] ByCell total() const;

private:
    const Contract& contract_;
    const Values& values_;
    ByCell losses_;
    std::array<Lot, 2> passive_{Lot{.price = {INT64_MIN}}, Lot{.price = {INT64_MAX}}};
};

// Adds up the legs of one open spread. They offset each other, but the spread gains nowhere, and
// earns no credit for a passive net price.
class SpreadLoss {
public:
    // A leg whose figures are not known exactly has a `shocked` value in each cell, and a `fall`
    // from its present value to that.
    void add(const Lot& leg, const Contract& contract, const ByCell& shocked, const ByCell& fall,
             const model::Cells& cells);
    void add(const Lot& leg, const Contract& contract, const Values& values,
             const model::Cells& cells);
    [[nodiscard]] ByScenario total() const;

private:
    ByScenario at_own_price_{};
    ByScenario at_market_{};
};

// A bid can't fill above its own price, however far the market leaves it behind. But it frees
// nothing of what it needed when it was approved.
ByCell bid_loss_max(const Lot& bid, const Contract& contract, const ByCell& shocked,
                    ByCell at_approval);

// The loss of an open order in one cell.
double open_loss_in(model::Cell cell, const Lot& order, const Contract& contract, Quote quote);
// The most that an open order loses in any cell: its charge, if it stood alone.
double worst_loss(const Lot& order, const Contract& contract, Quote quote);

// No loss of one unit moves faster than this with its underlying's price. An option's delta is at
// most one, and no scenario moves an underlying by more than twice its scan range.
inline double steepness(const Contract& contract) { return 1 + 2 * contract.scan_range; }

// The same for an option's volatility. Black's vega is at most 0.4 x strike x sqrt(years), and a
// loss may be the difference of a shocked value and the present one.
inline double volatility_steepness(const Contract& option) {
    return 0.4 * (2 + model::volatility_shock) * option.strike *
           std::sqrt(model::days_left(option) / 365);
}

// The cell of each instrument in each scenario.
std::vector<model::Cells> cells_by_instrument(const Reference& reference);

void add_to(ByScenario& totals, const ByScenario& losses, double times = 1);
void spread(ByScenario& totals, const ByCell& losses, const model::Cells& cells);

template <std::size_t size>
double largest(const std::array<double, size>& values) {
    // Four at a time, since each comparison would wait for the one before it.
    std::array<double, 4> most{values[0], values[0], values[0], values[0]};
    std::size_t i = 0;
    for (; i + most.size() <= size; i += most.size()) {
        for (std::size_t lane = 0; lane < most.size(); ++lane) {
            most[lane] = std::max(most[lane], values[i + lane]);
        }
    }
    for (; i < size; ++i) most[0] = std::max(most[0], values[i]);
    return std::max(std::max(most[0], most[1]), std::max(most[2], most[3]));
}

// The scenario that moves nothing.
inline constexpr std::size_t calm_scenario = model::cell_of({});

}  // namespace headroom::audit
