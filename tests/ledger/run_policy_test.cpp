#include <gtest/gtest.h>

#include "ledger/policies.h"

namespace headroom::ledger {
namespace {

// A busy account whose fills have eaten its room.
constexpr RunCandidate full{.flow = {.orders_per_s = 1000, .large = 10},
                            .open = 1000,
                            .spare = 0,
                            .unabsorbed = 1000,
                            .age_s = 10,
                            .cost_s = 1};

template <class Change>
double priority_with(Change change) {
    RunCandidate candidate = full;
    change(candidate);
    return orders_unblocked_per_cpu_second(candidate);
}

const double of_full = orders_unblocked_per_cpu_second(full);

TEST(RunPriority, FallsWithRoomCostAndQuiet) {
    EXPECT_LT(priority_with([](auto& each) { each.spare = 50'000; }), of_full / 1000);
    EXPECT_LT(priority_with([](auto& each) { each.cost_s = 2; }), of_full);
    EXPECT_LT(priority_with([](auto& each) { each.flow.orders_per_s = 10; }), of_full / 50);
}

TEST(RunPriority, IsLowIfARunWouldFreeNothing) {
    EXPECT_LT(priority_with([](auto& each) { each.unabsorbed = 0; }), of_full / 1000);
}

TEST(RunPriority, AmongIdleAccountsALikelyDeficitIsFirstAndThenTheShocked) {
    RunCandidate idle{.open = 100, .spare = 100, .age_s = 10, .cost_s = 1};
    const double calm = orders_unblocked_per_cpu_second(idle);
    idle.shocked = true;
    const double shocked = orders_unblocked_per_cpu_second(idle);
    idle.spare = -50;
    EXPECT_LT(calm, shocked);
    EXPECT_LT(shocked, orders_unblocked_per_cpu_second(idle));
}

TEST(RunPriority, ALikelyDeficitNeedsNoOrdersToGoAheadOfAnyOlderRun) {
    constexpr RunCandidate sound{.spare = 100, .shocked = true, .age_s = 86'400, .cost_s = 1};
    RunCandidate poor{.spare = -50, .shocked = true, .age_s = 1, .cost_s = 1};
    EXPECT_GT(orders_unblocked_per_cpu_second(poor), orders_unblocked_per_cpu_second(sound));
    poor.in_deficit = true;
    EXPECT_LT(orders_unblocked_per_cpu_second(poor), orders_unblocked_per_cpu_second(sound));
}

// Their runs find nothing new, however often they come.
TEST(RunPriority, AnAccountThatHasTradedWaitsForNoRoundOfKnownDeficits) {
    constexpr RunCandidate known_deficit{.spare = -50, .age_s = 10, .cost_s = 1};
    for (const bool has_moved_cash : {false, true}) {
        const RunCandidate traded{.spare = 100,
                                  .unabsorbed = has_moved_cash ? 0.0 : 10.0,
                                  .changed = has_moved_cash,
                                  .age_s = 10,
                                  .cost_s = 1};
        EXPECT_GT(orders_unblocked_per_cpu_second(traded),
                  orders_unblocked_per_cpu_second(known_deficit));
    }
}

}  // namespace
}  // namespace headroom::ledger
