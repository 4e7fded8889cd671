// How much an account may hold if prices move from the shard's reference prices.
//
// Inside the threshold that is the run's limit. Past it, it is the model's lower bound on the
// limit, less what the move has added and can still add to the charges of orders and unabsorbed
// fills.
#pragma once

#include "ledger/account_book.h"
#include "ledger/reference_prices.h"

namespace headroom::ledger {

// The covers that are worth a bound of their own, widest first. A bound is made for a further
// `allowance`, so that it lasts through that much movement of the reference prices.
struct Rung {
    std::uint32_t cover = 0;
    double allowance = 0;
};
inline constexpr std::array<Rung, 4> rungs{{{24, 0.02}, {12, 0.01}, {5, 0.005}, {2, 0}}};

// What is costly to work out, and changes only with prices or a run.
struct BoundCache {
    struct Cell {
        double value = 0;
        double until_odometer = -1;
    };
    Cell drift;
    Cell lots_rise;
    std::array<Cell, rungs.size()> bounds;
};

class Bounds {
public:
    // `order_rises` is what gateways reported, and `unswept` how far prices have moved since.
    Bounds(const AccountBook& book, const ReferencePrices& prices, double threshold,
           BoundCache& cache, Money exposure, double order_rises, double unswept)
        : book_(book),
          prices_(prices),
          threshold_(threshold),
          cache_(cache),
          exposure_(exposure),
          order_rises_(order_rises),
          unswept_(unswept) {}

    // The largest move of anything that the account holds, from its run to the reference prices.
    [[nodiscard]] double drift();
    // The widest cover that stays inside the threshold. It may be zero.
    [[nodiscard]] std::uint32_t calm_cover();
    [[nodiscard]] Money calm_capacity();
    [[nodiscard]] Money capacity(std::size_t rung);
    // How much further the reference prices may move before capacity(rung) is void.
    [[nodiscard]] double good_for(std::size_t rung) const {
        return cache_.bounds[rung].until_odometer - prices_.odometer();
    }

private:
    double rises();
    double uncertified_closings() const;

    const AccountBook& book_;
    const ReferencePrices& prices_;
    double threshold_;
    BoundCache& cache_;
    Money exposure_;
    double order_rises_;
    double unswept_;
};

// The closing quantity held beyond what `outcome` certifies, for one entry of `book.closings`.
// Zero for all but the first entry of each key. With `absorbed`, as if the run in progress had
// completed.
Quantity uncertified(const AccountBook& book, const model::Outcome& outcome,
                     const ClosingStake& stake, bool absorbed);

}  // namespace headroom::ledger
