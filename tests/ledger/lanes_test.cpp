#include "ledger/prices/lanes.h"

#include <gtest/gtest.h>

namespace headroom::ledger {
namespace {

constexpr FeedPlace nth_tick(std::uint64_t sequence) { return {1, sequence}; }

TEST(Lanes, TheExpressWordWaitsForNoOtherAccount) {
    Vouched word;
    vouch(word, {nth_tick(2), nth_tick(1)}, {nth_tick(9), nth_tick(7)});
    EXPECT_EQ(word.of(Lane::express), (Covered{nth_tick(9), nth_tick(7)}));
    EXPECT_EQ(word.of(Lane::common), (Covered{nth_tick(2), nth_tick(1)}));
}

TEST(Lanes, TheCommonWordHoldsForExpressAccountsToo) {
    Vouched word;
    vouch(word, {nth_tick(9), nth_tick(7)}, {nth_tick(4), nth_tick(3)});
    EXPECT_EQ(word, Vouched::for_all({nth_tick(4), nth_tick(3)})) << "ahead of the express word";
}

TEST(Lanes, NoWordIsSettledBeyondItsLook) {
    Vouched word;
    vouch(word, {nth_tick(2), nth_tick(9)}, {nth_tick(4), nth_tick(9)});
    EXPECT_EQ(word.of(Lane::express).settled, nth_tick(4));
    EXPECT_EQ(word.of(Lane::common).settled, nth_tick(2));
}

TEST(Lanes, TheCommonWordComesToARestartedFeedOnlyWithBothLooks) {
    constexpr FeedPlace restarted{std::uint64_t{2} << 32, 1};
    Vouched word = Vouched::for_all({nth_tick(5), nth_tick(5)});
    vouch(word, {nth_tick(5), nth_tick(5)}, {restarted, restarted});
    EXPECT_EQ(word.of(Lane::common), (Covered{nth_tick(5), nth_tick(5)}));
    vouch(word, {restarted, restarted}, {restarted, restarted});
    EXPECT_EQ(word, Vouched::for_all({restarted, restarted}));
}

TEST(Lanes, AnAccountChangesOnlyAtTheLatestPrices) {
    EXPECT_EQ(next_lane({Lane::common, 5, false}), Lane::common) << "changed at old prices";
    EXPECT_EQ(next_lane({Lane::express, 0, false}), Lane::express);
    EXPECT_EQ(next_lane({Lane::common, 5, true}), Lane::express);
    EXPECT_EQ(next_lane({Lane::express, 0, true}), Lane::common);
}

TEST(Lanes, OneThatIsHalfAsBusyStaysWhereItIs) {
    for (const Lane lane : {Lane::common, Lane::express})
        EXPECT_EQ(next_lane({lane, 0.5, true}), lane);
}

}  // namespace
}  // namespace headroom::ledger
