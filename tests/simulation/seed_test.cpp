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

// The leader confirms through a standby that is cut off, and one batch of fills is lost.
TEST(Seed, AGapInADropCopyIsFilledByAnotherRoute) { EXPECT_EQ(simulate(49700).problem, ""); }

}  // namespace
}  // namespace headroom::sim
