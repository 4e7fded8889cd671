// All that ledgers and gateways ask of a risk model.
//
// A run gives a portfolio's margin and, for each scenario, its slack. The model need not add up by
// scenario. It must only keep to this bound, for any change x in what is held or in its prices:
//
//   margin(portfolio + x)  <=  margin(portfolio) + max over s of (x[s] - slack[s])
//
// where x[s] sums what each part of x loses in the cell that scenario s gives its underlying. One
// scenario that puts everything in `worst_cell` suits any model whose margin is sub-additive.
#pragma once

#include "model/losses.h"
#include "model/run.h"

namespace headroom::model {

struct Model {
    CellMap (*cells_of)(InstrumentId underlying, std::uint32_t sector);
    // The scenarios in which open orders most often lose most. Use adds up exactly in each, so they
    // can prove that an account is full, which gateways' separate maxima can't.
    std::array<std::uint8_t, probe_count> probes;
    // Stands for the overnight batch. A firm's own model has none.
    Outcome (*opening_run)(const Portfolio& portfolio);
    Source source = Source::built_in;
};

// The probes of a model whose first scenarios put every underlying in the cell of their own number.
inline constexpr std::array<std::uint8_t, probe_count> corner_cells{
    cell_of({-price_level_max, -1}), cell_of({-price_level_max, 1}), cell_of({price_level_max, -1}),
    cell_of({price_level_max, 1})};

extern const Model stand_in;

}  // namespace headroom::model
