// Each test plays one history twice: as a correct system would, and with one bug planted.
#include <gtest/gtest.h>

#include "audit/scene.h"

namespace headroom::audit {
namespace {

class SpreadRules : public testing::TestWithParam<bool> {
protected:
    // Both legs are in one stock, so that they offset each other lot for lot.
    std::pair<Placed, Placed> spread(Quantity bought, Quantity sold, Twist second = {}) {
        const Placed first = scene.order(10, bought, {.handling = {.legs_after = 1}});
        second.side = Side::sell;
        second.handling = {.legs_before = 1};
        return {first, scene.order(10, sold, second)};
    }
    void expect(const char* violation) {
        EXPECT_EQ(violations_in(scene.audit()), (GetParam() ? Counts{{violation, 1}} : Counts{}));
    }

    Scene scene;
};
INSTANTIATE_TEST_SUITE_P(Planted, SpreadRules, testing::Bool());

TEST_P(SpreadRules, LegsOffsetEachOtherToTheLastLot) {
    spread(3000, GetParam() ? 1999 : 2000);
    expect("overspend");
}

TEST_P(SpreadRules, ANetPriceThroughTheMarketCounts) {
    spread(2000, 2000, {.through = GetParam() ? 5.01 : 5, .unit_charge = dollars(16)});
    expect("overspend");
}

TEST_P(SpreadRules, AllLegsAreApprovedOrNone) {
    spread(10, 10, {.reason = GetParam() ? Reason::no_headroom : Reason::none});
    expect("broken_spread");
}

}  // namespace
}  // namespace headroom::audit
