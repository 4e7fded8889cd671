// The leader's two judgement calls, as pure functions. Whatever they answer, the leader grants
// no more than the limit, so a poor policy misses orders but can't overspend a run's limit.
#pragma once

#include <span>

#include "ledger/allocation/flow.h"
#include "model/model.h"
#include "protocol/budget.h"

namespace headroom::ledger {

// One gateway's part in the split of one account.
struct Share {
    double free = 0;
    double spent = 0;        // By its open orders.
    double weight = 0;       // The account's recent visits here. See Sample.
    double wanted = 0;       // An order that it had to refuse, and that is expected again.
    bool is_idle = false;    // It is one of many, and has had no order lately.
    bool has_right = false;  // Under a position limit, its wanted order may pass.
    double pad = 0;          // Of `free`. It is kept beside the target.

    double target = 0;      // The answer: the free budget that it should hold,
    double low = HUGE_VAL;  // and how low that may run before a refill is worth its messages.

    [[nodiscard]] double low_mark() const { return std::min(low, target); }
};

enum class Loans : std::uint8_t {
    far,    // There are none, or they come no sooner than a burst ends.
    near,   // They refill a gateway during a burst.
    quick,  // They come within an order's deadline.
};

struct Pot {
    double spare = 0;  // The shares' free budget and the ledger's pool. The targets must fit in it.
    double round_trip_s = 0;
    Flow flow;
    Loans loans = Loans::far;
    bool is_fragile = false;  // A shock would have all of it recalled.
    bool is_busy = false;     // Among many accounts.
    bool is_one_of_many = false;
};

struct RunCandidate {
    Flow flow;
    double open = 0;
    double spare = 0;       // Negative if the account is stopped.
    double unabsorbed = 0;  // These two are what a run could free: what fills have added,
    double withheld = 0;    // and what prices have given that the last run lacks.
    bool shocked = false;
    bool far_moved = false;   // By several times the threshold.
    bool changed = false;     // It has traded or moved money since its run.
    bool in_deficit = false;  // That is known already.
    double age_s = 0;
    double cost_s = 0;
};

struct Policies {
    void (*split)(const Pot& pot, std::span<Share> shares);
    double (*run_priority)(const RunCandidate& candidate);
    const model::Model* model = &model::stand_in;
    // The most accounts in one slice of a long job. The simulator's firm is too small to fill one.
    std::size_t slice_max = SIZE_MAX;
    // A leader's beat is this long for each gateway. See Rhythm.
    Duration beat_per_gateway = 40us;
    // Nor does its work take any time, so this stands in for a successor's long reopening,
    Duration reopening_delay{};
    // and this for the wait of what the common lane's looks and blind spots find. See PriceTurn.
    Duration common_delay{};
    // In a shard of many, an account joins the express lane with so many orders a second.
    double express_orders_per_s = 50;
    // With about so many accounts times gateways, every gateway still holds every account.
    std::size_t small_shard_max = 1 << 19;
};

// The start of a split: it sets each target to the wanted order that is served, and returns the
// sum.
double serve_wanted(double spare, std::span<Share> shares);
void stock_by_demand(const Pot& pot, std::span<Share> shares);
double orders_unblocked_per_cpu_second(const RunCandidate& candidate);

inline constexpr Policies best_policies{stock_by_demand, orders_unblocked_per_cpu_second};

}  // namespace headroom::ledger
