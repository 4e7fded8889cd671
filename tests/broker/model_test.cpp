// Games in which the drop copy loses nothing.
#include <gtest/gtest-spi.h>

#include "broker/model_game.h"
#include "support/known_issue.h"

namespace headroom::broker {
namespace {

bool needs_an_operator(std::uint64_t seed, bool sends_ahead = false) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Game game(seed, sends_ahead);
    game.TestBody();
    return game.needs_operator;
}

TEST(ModelVenue, EachTradeIsBookedOnceOrHeldAndEachReportIsTrue) {
    EXPECT_EQ(play_games([](auto seed) { return needs_an_operator(seed); }).value_or(0), 0);
}

// A reset lost the amend's answer, and a bust changed the totals that could stand in for it.
TEST(ModelVenue, OnlyTheVenueSettlesAnAmendThatCrossesABust) {
    for (const std::uint64_t seed :
         {1'312, 1'586, 4'511, 5'613, 24'513, 87'752, 99'518, 114'532, 141'531, 161'464, 197'954})
        EXPECT_FALSE(needs_an_operator(seed));
}

TEST(ModelVenue, TheSameHoldsThroughTakeoversOfAnAdapterThatSendsAhead) {
    const auto play = [](auto seed) { return needs_an_operator(seed, /*sends_ahead=*/true); };
    EXPECT_EQ(play_games(play).value_or(1), 1);
}

// A fill that lagged had the total of a later amend, by itself or with the lots of a later bust.
TEST(ModelVenue, NoAmendIsAcceptedByATotalThatIsOutOfDate) {
    for (const std::uint64_t seed : {10'746, 24'603, 55'273}) EXPECT_FALSE(needs_an_operator(seed));
}

TEST(ModelVenue, ANamelessFillOfAnOrderThatWentAheadOfTheBooksCountsOnce) {
    EXPECT_FALSE(needs_an_operator(305'147, /*sends_ahead=*/true));
}

TEST(ModelVenue, KnownIssueNoAmendIsToldThatTheVenueNeverTook) {
    testing::TestPartResultArray failures;
    {
        const testing::ScopedFakeTestPartResultReporter catcher(&failures);
        needs_an_operator(318'845);
    }
    for (int index = 0; index < failures.size(); ++index)
        EXPECT_THAT(failures.GetTestPartResult(index).message(), HasSubstr("told.amends"));
    support::known_issue("amend-that-was-never-taken", failures.size(), {.right = 0, .wrong = 1});
}

}  // namespace
}  // namespace headroom::broker
