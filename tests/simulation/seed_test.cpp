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

}  // namespace
}  // namespace headroom::sim
