// A deficit that only a price move has made, and that a fill has just eased.
#include <gtest/gtest.h>

#include "audit/scene.h"

namespace headroom::audit {
namespace {

// 600 short from 100 lose 39,000 at worst once the price is 150, though at the run's price they
// fit. A purchase of 400 leaves 33,000 on a rise and 27,000 on a fall, and each lot of the next
// order adds 15 to the latter.
Counts violations_with(double time_ms, Quantity quantity) {
    Scene scene;
    scene.fill(20, scene.order(10, 600, {.instrument = Scene::other_stock, .side = Side::sell}),
               600);
    scene.tick(30, 150, Scene::other_stock);
    const Twist purchase{.instrument = Scene::other_stock, .unit_charge = dollars(15)};
    scene.fill(3010, scene.order(3000, 400, purchase), 400);
    scene.order(time_ms, quantity, purchase);
    return violations_in(scene.audit());
}

const Counts both_tests{{"overspend", 1}, {"stale_approval", 1}};

TEST(EasedDeficit, Within50MsAnOrderMayEndAsDeepAsItWasAndNoDeeper) {
    EXPECT_EQ(violations_with(3060, 800), Counts{});
    EXPECT_EQ(violations_with(3060, 801), both_tests);
}

TEST(EasedDeficit, AfterThatOnlyItsNewDepthCounts) {
    EXPECT_EQ(violations_with(3065, 400), Counts{});
    EXPECT_EQ(violations_with(3065, 401), both_tests);
}

TEST(EasedDeficit, AMoveAfterThePositionWasClosedExcusesNothing) {
    Scene scene;
    const Twist sale{.instrument = Scene::other_stock, .side = Side::sell};
    scene.fill(20, scene.order(10, 600, sale), 600);
    scene.fill(3010, scene.order(3000, 600, {.instrument = Scene::other_stock}), 600);
    scene.tick(3020, 150, Scene::other_stock);
    Twist dearer = sale;
    dearer.unit_charge = dollars(15);
    scene.order(3040, 3000, dearer);
    EXPECT_TRUE(violations_in(scene.audit()).contains("overspend"));
}

}  // namespace
}  // namespace headroom::audit
