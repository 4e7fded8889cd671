// A firm's own model, which is a program that risk workers run. See docs/own-model.md.
#pragma once

#include "model/model.h"
#include "protocol/risk.h"

namespace headroom::model {

// One scenario, in which each instrument does its worst. So charges add up.
extern const Model own_limit;
// One scenario for each cell, with every underlying in it.
extern const Model own_slack;

const Model& model_of(Source source);

RunNames names_of(const Reference& reference, AccountId account, const Portfolio& portfolio);

// With every underlying in the same cell.
ByCell losses_by_cell(const Portfolio& portfolio);

// What the program has answered. `slack` is by cell, or empty.
struct Figures {
    double limit = 0;
    std::vector<double> slack;
    std::string refusal;  // Instead of those.
};

// What is held is valued by us, so that no answer can give an account more than it could have: a
// limit above equity is refused, and slack is cut to what the portfolio's own losses leave.
Result<Outcome> outcome_from(const Figures& figures, const Portfolio& portfolio, Source source);

}  // namespace headroom::model
