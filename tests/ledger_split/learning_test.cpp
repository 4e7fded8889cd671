// What the ledger learns from reports, and which refused orders it gathers budget for.
#include <gtest/gtest.h>

#include "ledger/allocation/wants.h"
#include "world/random.h"

namespace headroom::ledger {
namespace {

void see(Flow& flow, double size, double elapsed_s = 0.001) {
    Sample sample;
    flow.gather(sample, {1, size, size * size, 0, 1});
    flow.learn(sample, elapsed_s);
}

Flow steady_flow() {
    Flow flow;
    sim::Random random(1);
    for (int order = 0; order < 10'000; ++order) {
        double normal = -6;
        for (int term = 0; term < 12; ++term) normal += random.fraction();
        see(flow, std::exp(0.7 * normal - 0.245));
    }
    return flow;
}

TEST(Flow, LearnsRateMeanAndSpread) {
    const Flow flow = steady_flow();
    EXPECT_NEAR(flow.orders_per_s, 1000, 10);
    EXPECT_NEAR(flow.mean, 1, 0.05);
    EXPECT_NEAR(flow.sigma, 0.7, 0.05);
    EXPECT_NEAR(flow.size_at(0), std::exp(-0.245), 0.05);
}

TEST(Flow, ABasketIsOneVisitHoweverManyOrdersItHas) {
    Flow flow;
    for (const double orders : {100, 500}) {
        Sample sample;
        flow.gather(sample, {orders, orders, orders, 0, 1});
        EXPECT_GT(flow.learn(sample, 0.1), 0.9);
    }
    EXPECT_NEAR(flow.run, 300, 30);
    EXPECT_NEAR(flow.visits_seen, 2, 0.2);
}

TEST(Flow, OneOrderSaysLittleAboutTheSpread) {
    Flow flow;
    see(flow, 10);
    EXPECT_DOUBLE_EQ(flow.mean, 10);
    EXPECT_GT(flow.sigma, 0.9);
    EXPECT_GT(flow.large, 100);
}

TEST(Flow, AFreakOrderIsRememberedButDoesNotSetTheScale) {
    Flow flow = steady_flow();
    see(flow, 1e9);
    EXPECT_LT(flow.mean, 1.1);
    EXPECT_GE(flow.large, 1e9);
}

TEST(Flow, ALastingChangeOfScaleIsFollowed) {
    Flow flow = steady_flow();
    for (int order = 0; order < 5000; ++order) see(flow, 1e4);
    EXPECT_GT(flow.mean, 8e3);
}

TEST(Flow, RoomForALargeBasketOutlastsManySmallOrdersButNotAnHour) {
    constexpr double basket = 360'000;
    constexpr double spare = 600'000;
    Flow flow{.used_max = basket};
    for (int order = 0; order < 2000; ++order) see(flow, 12, 0.005);
    EXPECT_GE(flow.burst(0, spare), basket);
    EXPECT_LT(flow.burst(0, basket), basket);
    EXPECT_EQ(std::max(0.0, flow.burst(basket, spare)), 0);
    for (int second = 0; second < 3600; ++second) flow.learn({}, 1);
    EXPECT_NEAR(flow.burst(0, spare), 1000 * 12, 1);
}

TEST(Flow, SumsThatAreNotNumbersAreIgnored) {
    const Flow flow = steady_flow();
    Sample sample;
    flow.gather(sample, {1, NAN, 1, 0, 1});
    flow.gather(sample, {1, 1, HUGE_VAL, 0, 1});
    flow.gather(sample, {1, -1, 1, 0, 1});
    flow.gather(sample, {1, 0, 0, 0, 1});
    EXPECT_EQ(sample.orders, 0);
}

class Wanting : public testing::Test {
protected:
    static constexpr Duration hold = 10ms;

    struct Refusal {
        records::Seat seat = 0;
        double charge = 0;
        bool waiting = false;
    };

    bool refuse(Refusal refusal) {
        wants.expire(now);
        const Want want{.seat = refusal.seat, .charge = refusal.charge};
        wants.on_refusal(now, want, refusal.waiting, flow, 10, hold);
        return served(refusal.seat);
    }
    bool served(records::Seat seat) {
        wants.expire(now);
        return std::any_of(wants.all().begin(), wants.all().end(),
                           [&](const Want& want) { return want.seat == seat && want.served; });
    }
    // Of 1,000 ordinary refusals over ten seconds.
    int served_in_a_stream(bool retried) {
        int count = 0;
        for (int turn = 0; turn < 1000; ++turn) {
            now += hold;
            const Refusal refusal{static_cast<records::Seat>(turn % 7), 2 + turn % 3 * 0.5};
            if (!refuse(refusal)) continue;
            ++count;
            if (retried) wants.on_spent(refusal.seat, refusal.charge);
        }
        return count;
    }

    Flow flow{.orders_per_s = 1000, .mean = 1, .large = 8, .remembered = {.orders = 500}};
    Instant now{1h};
    Wants wants;
};

TEST_F(Wanting, GatheringInVainIsRationed) {
    const int count = served_in_a_stream(false);
    EXPECT_GT(count, 20);
    EXPECT_LT(count, 60);
}

TEST_F(Wanting, ACallerThatRetriesIsAlwaysServed) { EXPECT_EQ(served_in_a_stream(true), 1000); }

TEST_F(Wanting, WaitingRepeatedAndLargeOrdersNeedNoAllowance) {
    served_in_a_stream(false);
    while (refuse({10, 1.2})) now += hold;
    EXPECT_TRUE(refuse({11, 3, true}));
    EXPECT_TRUE(refuse({12, 9}));
    EXPECT_FALSE(refuse({13, 3}));
    EXPECT_TRUE(refuse({13, 3}));
}

TEST_F(Wanting, AnOrderThatCannotFitIsNotServed) { EXPECT_FALSE(refuse({0, 11})); }

TEST_F(Wanting, AnOrdinaryWantEndsAfterItsHold) {
    ASSERT_TRUE(refuse({0, 3}));
    EXPECT_EQ(wants.next_end(), now + hold);
    now += hold;
    EXPECT_FALSE(served(0));
    EXPECT_EQ(wants.next_end(), std::nullopt);
}

TEST_F(Wanting, ALargeOrderWaitsForASlowCallerUntilAnotherGatewayIsShort) {
    ASSERT_TRUE(refuse({0, 9}));
    now += 1s;
    EXPECT_TRUE(served(0));
    refuse({1, 1});
    EXPECT_FALSE(served(0));
}

TEST_F(Wanting, ALongHoldFromAStallGivesWayToAnOrderThatWaits) {
    wants.on_refusal(now, {.seat = 0, .charge = 9}, true, flow, 10, 5s);
    refuse({1, 8, true});
    EXPECT_TRUE(served(0));
    now += 200ms;
    EXPECT_FALSE(served(0));
}

TEST_F(Wanting, ASmallRefusalDoesNotDisplaceALargeOne) {
    ASSERT_TRUE(refuse({0, 9}));
    refuse({0, 1});
    refuse({1, 1});
    ASSERT_TRUE(served(0));
    EXPECT_EQ(wants.all().front().charge, 9);
}

}  // namespace
}  // namespace headroom::ledger
