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

}  // namespace
}  // namespace headroom::sim
