// A firm's own model, which is a program that risk workers run. See docs/own-model.md.
#pragma once

#include "model/arrays.h"
#include "model/model.h"
#include "protocol/risk.h"

namespace headroom::model {

// One scenario, in which each instrument does its worst. So charges add up.
extern const Model own_limit;
extern const Model own_groups;
extern const Model own_arrays;
// One scenario for each cell, with every underlying in it.
extern const Model own_slack;

const Model& model_of(Source source);

RunNames names_of(const Reference& reference, AccountId account, const Portfolio& portfolio);

// With every underlying in the same cell.
ByCell losses_by_cell(const Portfolio& portfolio);

// How far two programs' figures for one portfolio may differ.
inline double rounding_of(Money equity) { return 0.01 + 1e-9 * std::abs(to_double(equity)); }
inline float slack_within(double amount) {
    return float_below(std::clamp(amount, 0.0, to_double(money_max)));
}

struct GroupFigures {
    std::vector<std::string> underlyings;
    std::vector<double> slack;
};

// What the program has answered. `slack` is by cell, or empty.
struct Figures {
    double limit = 0;
    std::vector<double> slack;
    std::string refusal;                       // Instead of the others.
    Result<std::vector<GroupFigures>> groups;  // Only Source::groups needs them.
    std::vector<ArrayGroup> arrays;            // With these, a `limit` of HUGE_VAL stands for none.
};

// What is held is valued by us, so that no answer can give an account more than it could have: a
// limit above equity is refused, and slack is cut to what the portfolio's own losses leave.
Result<Outcome> outcome_from(const Figures& figures, const Portfolio& portfolio, Source source,
                             const RunNames& names = {}, std::span<const Position> needed = {});

std::vector<UnheldMember> unheld_members(const Figures& figures, const Portfolio& portfolio,
                                         const RunNames& names);
// Leaves out what is no underlying of this firm's.
void add_members(std::span<const UnheldMember> members, const Reference& reference,
                 Outcome& outcome);

}  // namespace headroom::model
