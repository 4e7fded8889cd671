// What prices have cost the holdings of an account's run, in each scenario.
//
// A large book would stall its leader, so each call values only one slice of it. The others keep
// the prices that they were last valued at, or the run's, and their slopes count from there.
#pragma once

#include "ledger/prices/basis.h"
#include "ledger/valuation/exposure.h"
#include "model/groups.h"

namespace headroom::ledger {

struct Moved {
    model::Losses losses{};
    double equity = 0;   // What that has lost. Only under a cap.
    double at_risk = 0;  // What a move of every price by all of itself is worth, about.
    double size = 0;     // Of the numbers that were added, which bounds the rounding.
    double largest = 0;  // As a move of a usual stock. See threshold_for().

    // For `at_risk` and `size`.
    void count(const model::CellLosses& values, const Contract& contract);
};

class RunMoves {
public:
    // It leaves only the run's holdings in the exposure, which must be the last call's.
    [[nodiscard]] Moved value(const Basis& basis, Marks& marks, bool may_slice, Exposure& exposure,
                              model::GroupSums& groups);
    [[nodiscard]] bool is_sliced() const { return !slices_.empty(); }

private:
    struct Slice {
        InstrumentId first{};
        std::size_t held_before = 0;  // These four are in the exposure.
        std::size_t options_before = 0;
        double gross = 0;
        double vega = 0;
        Moved moved;
    };
    struct Walk;

    void cut_slices(Walk& walk);
    void value_slice(Walk& walk, std::size_t number);

    std::tuple<std::uint64_t, std::uint64_t, std::uint32_t, bool> kept_for_;
    std::vector<model::CellLosses> options_;  // At the run's prices, unless the book is large.
    std::vector<Slice> slices_;               // The last is empty, and marks the end.
    std::size_t turns_ = 0;
};

}  // namespace headroom::ledger
