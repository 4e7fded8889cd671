// How much an account may hold if prices move from the shard's reference prices.
//
// Inside the threshold that is the run's limit. Past it, it is the model's lower bound on the
// limit, less what the move has added and can still add to the charges of orders and unabsorbed
// fills. A reach is a distance on the odometer of ReferencePrices.
#pragma once

#include "ledger/order_marks.h"
#include "ledger/reference_prices.h"

namespace headroom::ledger {

// The reaches that are worth a bound of their own, narrowest first.
inline constexpr std::array rungs{0.003, 0.0055, 0.0105, 0.0205, 0.0305, 0.043, 0.0605, 0.0805};

// What is costly to work out, and changes only with prices, fills or a run.
struct BoundCache {
    struct Cell {
        double value = 0;
        double odometer = -HUGE_VAL;  // When it was worked out.
        Lean lean = Lean::none;
    };
    struct Lots {
        Cell rise;
        double growth = 0;  // How much more they can need, for each unit of move.
        Money unabsorbed;   // These two say what was there to count.
        Money resting;
    };

    Cell drift;
    std::array<Cell, rungs.size()> bounds;
    Lots lots;
};

// The account may hold `capacity` until prices have moved by `reach`.
struct Footing {
    Money capacity;
    double reach = 0;
};

class Bounds {
public:
    Bounds(const AccountBook& book, const ReferencePrices& prices, double threshold,
           BoundCache& cache, Money exposure, const Marks& marks)
        : book_(book),
          prices_(prices),
          threshold_(threshold),
          cache_(cache),
          exposure_(exposure),
          marks_(marks) {}

    // Whether something that the run saw has moved past the threshold since.
    [[nodiscard]] bool shocked() { return drift() > threshold_; }
    [[nodiscard]] Money limit() const { return book_.limit; }
    // How far prices can move and stay inside the threshold. Zero if they are past it.
    [[nodiscard]] double calm_reach();
    // Good within calm_reach().
    [[nodiscard]] Money calm_capacity();
    [[nodiscard]] Footing at_rung(std::size_t rung);
    // About the limit that a new run of the same portfolio would find. Only for choosing runs.
    [[nodiscard]] Money prospect();

private:
    double drift();
    const BoundCache::Cell& bound(std::size_t rung);
    double lots_rise(double doubt_max);
    void count_lots();
    [[nodiscard]] double charge_at_market(const ClosingKey& key, Quantity quantity) const;
    double closings_charge(double reach);

    const AccountBook& book_;
    const ReferencePrices& prices_;
    double threshold_;
    BoundCache& cache_;
    Money exposure_;
    Marks marks_;
};

// The widest cover, in steps, that gateways are given for a reach. There are only a few, and they
// leave some of it unused, so that most steps of the reference prices change no terms.
std::uint32_t cover_for(double reach, std::uint32_t present_cover);

// The closing quantity held beyond what `outcome` certifies, for one entry of `book.closings`.
// Zero for all but the first entry of each key that holds any. With `absorbed`, as if the run in
// progress had completed.
Quantity uncertified(const AccountBook& book, const model::Outcome& outcome,
                     const ClosingStake& stake, bool absorbed);

}  // namespace headroom::ledger
