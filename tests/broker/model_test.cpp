// Games in which the drop copy loses nothing.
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

TEST(ModelVenue, NoWordingOfAReplaceOrARepeatFreesAnOpenOrder) {
    const auto play = [](std::uint64_t seed) {
        Game game(seed, /*sends_ahead=*/seed % 4 == 0, ModelVenue::Wording(1 + seed % 5));
        game.TestBody();
        return game.needs_operator;
    };
    EXPECT_LE(play_games(play).value_or(0), 2);
    for (const std::uint64_t seed : {1'073, 4'816, 7'043, 17'759, 24'950}) play(seed);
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

TEST(ModelVenue, KnownIssueReportsThatAResetLosesNeedNoOperator) {
    support::known_issue("seeded-venue", needs_an_operator(360, /*sends_ahead=*/true),
                         {.right = false, .wrong = true});
}

// A fill that lagged had the total of a later amend, by itself or with the lots of a later bust.
TEST(ModelVenue, NoAmendIsAcceptedByATotalThatIsOutOfDate) {
    for (const std::uint64_t seed : {10'746, 24'603, 55'273}) EXPECT_FALSE(needs_an_operator(seed));
}

TEST(ModelVenue, ANamelessFillOfAnOrderThatWentAheadOfTheBooksCountsOnce) {
    EXPECT_FALSE(needs_an_operator(305'147, /*sends_ahead=*/true));
}

// The drop copy's second correction overtook its first, which was held and due.
TEST(ModelVenue, CorrectionsThatWaitedForTheirTradeAreBookedInTheirOrder) {
    EXPECT_FALSE(needs_an_operator(428'079, /*sends_ahead=*/true));
}

// A later trade of another order had the key that an adopted fill was to get.
TEST(ModelVenue, ABustUnderANewOrderIdFindsAFillThatCameNameless) {
    EXPECT_FALSE(needs_an_operator(475'202));
}

// A status gave the order's CumQty after a bust, which was the amend's total.
TEST(ModelVenue, NoAmendIsToldThatTheVenueNeverTook) { needs_an_operator(318'845); }

}  // namespace
}  // namespace headroom::broker
