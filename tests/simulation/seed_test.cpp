#include <gtest/gtest.h>

#include "simulation/simulation.h"

namespace headroom::sim {
namespace {

TEST(Seed, RepeatsExactly) {
    for (std::uint64_t seed = 1; seed <= 5; ++seed) {
        EXPECT_EQ(simulate(seed).fingerprint, simulate(seed).fingerprint) << seed;
        EXPECT_NE(simulate(seed).fingerprint, simulate(seed + 1).fingerprint) << seed;
    }
}

// The leader confirms through a standby that is cut off. Whether a batch of fills is then lost
// depends on the simulator's timing, so failure_test.cpp has that case as a script.
TEST(Seed, ACutOffStandbyBreaksNoPromise) { EXPECT_EQ(simulate(49700).problem, ""); }

// A storm leaves much slack kept back, and a closing order that keeps asking needs some of it.
TEST(Seed, SlackIsLentInFullAgainAfterAStorm) {
    for (const std::uint64_t seed : {4412, 12232, 27429}) EXPECT_EQ(simulate(seed).problem, "");
}

// An order that prices have left far through the market is amended to many more lots at the market.
TEST(Seed, AnAmendAwayFromAStalePriceIsNoOverspend) { EXPECT_EQ(simulate(3556).problem, ""); }

// Each gateway's stock is less than an order, so its low mark is about its target.
TEST(Seed, BudgetsComeToRestWhenNobodyTrades) { EXPECT_EQ(simulate(4003822).problem, ""); }

// An account that has lost on fills since its run is capped.
TEST(Seed, ACapCancelsNoOrderTooMany) { EXPECT_EQ(simulate(4002975).problem, ""); }

// An account with many options is within a few dollars of its limit after two cancels.
TEST(Seed, OptionsThatAreValuedLowCancelNoOrder) { EXPECT_EQ(simulate(4418).problem, ""); }

// A withdrawal's account is imported while its rejection waits for slow disks.
TEST(Seed, NoCopyOfARejectedCommandIsCarriedOut) { EXPECT_EQ(simulate(32'000'940).problem, ""); }

TEST(Seed, NodesWithoutPricesBreakNoPromiseAndEveryDeficitIsTrue) {
    for (std::uint64_t seed = first_blinding_seed; seed < first_blinding_seed + 40; ++seed) {
        EXPECT_EQ(simulate(seed).problem, "") << seed;
    }
}

}  // namespace
}  // namespace headroom::sim
