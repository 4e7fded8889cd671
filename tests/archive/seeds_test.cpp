#include <gtest/gtest.h>

#include "simulation/simulation.h"
#include "simulation/steward.h"

namespace headroom::sim {
namespace {

std::string problem_of(std::uint64_t seed) { return simulate(first_storage_seed + seed).problem; }

TEST(StorageSeeds, LoseNoRecordAndNoFill) {
    for (std::uint64_t seed = 0; seed < 20; ++seed) EXPECT_EQ(problem_of(seed), "") << seed;
}

TEST(StorageSeeds, ANewArchiverOwesAllThatItsPredecessorMayHaveCalledSafe) {
    EXPECT_EQ(problem_of(474), "");
}

TEST(StorageSeeds, AnEmptiedLedgerTakesNoLostHistoryFromTheArchive) {
    EXPECT_EQ(problem_of(731), "");
}

TEST(StorageSeeds, AGatewayThatReturnsAfterConsentStopsNoKeeper) { EXPECT_EQ(problem_of(600), ""); }

TEST(StorageSeeds, AnArchiversWordForALostEntryDropsNoSealInItsPlace) {
    EXPECT_EQ(problem_of(2748), "");
}

TEST(StorageSeeds, AHoleOnTheKeepersIsSoughtInBothArchives) { EXPECT_EQ(problem_of(3890), ""); }

TEST(StorageSeeds, NoConsentIsGivenAfterWhichAShardWouldNotOpen) {
    const std::string problem = problem_of(5674);
    EXPECT_TRUE(problem.empty() || problem == Steward::hole_refusal) << problem;
}

TEST(StorageSeeds, KeepersFillAHoleThatOnlyTheArchiveHas) { EXPECT_EQ(problem_of(7846), ""); }

TEST(StorageSeeds, ADamagedSealOfTheLostHistoryIsMended) { EXPECT_EQ(problem_of(18142), ""); }

TEST(StorageSeeds, ArchivesFollowTheNewHistory) {
    for (const std::uint64_t seed : {85, 149, 358, 745, 1422, 17295})
        EXPECT_EQ(problem_of(seed), "") << seed;
}

}  // namespace
}  // namespace headroom::sim
