#include "ledger/limits/lookout.h"

#include <gtest/gtest.h>

namespace headroom::ledger {
namespace {

TEST(Lookout, DebtsAndFillsShareOneLeewayUntilTheNextReview) {
    Lookout lookout;
    lookout.resize(1);
    EXPECT_FALSE(lookout.bears_debt(0, 1));
    lookout.on_reviewed(0, {}, {.stretch = 0.1, .fills = 100});
    EXPECT_TRUE(lookout.bears_debt(0, 40));
    lookout.on_fill(0, {}, 40);
    EXPECT_FALSE(lookout.bears_debt(0, 40));
    lookout.on_reviewed(0, {}, {.stretch = 0.1, .fills = 100});
    EXPECT_TRUE(lookout.bears_debt(0, 90));
}

TEST(Lookout, ADebtThatWasBorneIsAtStakeInALaterBlindSpot) {
    Lookout lookout;
    lookout.resize(1);
    lookout.on_reviewed(0, {}, {.stretch = 0.1, .fills = 100, .blindness = 10, .stake = 10});
    ASSERT_TRUE(lookout.bears_debt(0, 90));
    lookout.on_blind_spots({.has_grown = true});
    EXPECT_TRUE(lookout.exposed_to(0.05).empty());
    EXPECT_EQ(lookout.exposed_to(0.5).size(), 1U);
}

}  // namespace
}  // namespace headroom::ledger
