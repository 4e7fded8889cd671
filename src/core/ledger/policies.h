// The leader's three judgement calls, as pure functions. Whatever they answer, the leader grants
// no more than the limit, so a poor policy misses orders but can't overspend a run's limit.
#pragma once

#include <span>

#include "ledger/bounds.h"
#include "ledger/flow.h"

namespace headroom::ledger {

// One gateway's part in the split of one account.
struct Share {
    double free = 0;
    double spent = 0;
    double weight = 0;      // The account's recent orders here.
    double popularity = 0;  // The chance that an account which tries a new gateway tries this one.
    double wanted = 0;      // An order that it had to refuse, and that is expected again.

    double target = 0;      // The answer: the free budget that it should hold,
    double low = HUGE_VAL;  // and how low that may run before a refill is worth its messages.

    [[nodiscard]] double low_mark() const { return std::min(low, target); }
};

struct Pot {
    double spare = 0;  // The shares' free budget and the ledger's pool. The targets must fit in it.
    double round_trip_s = 0;
    Flow flow;
};

struct Situation {
    Bounds& bounds;
    Money exposure;
    Money held;
    Flow flow;
    std::uint32_t gateways = 0;
    Pace pace = Pace::quiet;
    double spread = 0;  // Only a cover wider than this lets orders through.
};

struct CoverChoice {
    double reach = 0;  // How far prices may move.
    Money capacity;    // All that may be held with that reach.
    Money aim;         // How much of that is worth leasing.
    Money most;        // All that could be held with the shortest reach.
};

struct RunCandidate {
    Flow flow;
    double open = 0;
    double spare = 0;       // Negative if the account is stopped.
    double unabsorbed = 0;  // These two are what a run could free: the charges of fills,
    double withheld = 0;    // and what the bounds keep back.
    bool shocked = false;
    bool changed = false;  // It has traded or moved money since its run. Closing has no charge.
    double age_s = 0;
    double cost_s = 0;
};

struct Policies {
    void (*split)(const Pot& pot, std::span<Share> shares);
    CoverChoice (*choose_cover)(const Situation& situation);
    double (*run_priority)(const RunCandidate& candidate);
};

void level_by_demand(const Pot& pot, std::span<Share> shares);
CoverChoice cover_from_bounds(const Situation& situation);
double orders_unblocked_per_cpu_second(const RunCandidate& candidate);

inline constexpr Policies best_policies{level_by_demand, cover_from_bounds,
                                        orders_unblocked_per_cpu_second};

}  // namespace headroom::ledger
