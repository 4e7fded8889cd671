// What the check makes of an order's handling. The stock is at 100, with a scan range of 10%.
#include <gtest/gtest.h>

#include "desk.h"

namespace headroom::gateway {
namespace {

using enum TimeInForce;

struct Handled : testing::Test, Desk {
    Handled() { fund(1e6); }
    Answer send(const Handling& handling, std::optional<double> limit = 100,
                Side side = Side::buy) {
        Order made = order(10);
        made.side = side;
        made.price = limit ? price_near(*limit) : market_price;
        made.handling = handling;
        return check(made);
    }
    static Handling stop(double price) { return {.stop_price = price_near(price)}; }
};

TEST_F(Handled, ALimitOrderCostsTheSameHoweverItIsWorked) {
    const Money plain = send({}).charge;
    for (const Handling& handling : std::vector<Handling>{{.time_in_force = good_till_cancelled},
                                                          {.time_in_force = immediate_or_cancel},
                                                          {.time_in_force = fill_or_kill},
                                                          {.time_in_force = at_the_close},
                                                          {.display_quantity = 1},
                                                          {.post_only = true},
                                                          {.cancel_on_disconnect = true},
                                                          stop(150)}) {
        const Money before = free();
        const Answer answer = send(handling);
        ASSERT_EQ(answer.reason, Reason::none);
        EXPECT_EQ(before - free(), plain);
        EXPECT_EQ(ring.head(), answer.token.serial + 1);
        EXPECT_EQ(ring.handling_at(answer.token.serial - 1), handling);
    }
    const Answer answer = send({});
    EXPECT_EQ(ring.head(), answer.token.serial);
    EXPECT_TRUE(ring.handling_at(answer.token.serial - 1).is_plain());
}

TEST_F(Handled, AStopIsBoundedByTheCollarBeyondItsStopOrTheMarket) {
    EXPECT_EQ(send(stop(110), {}).worst_price, price_near(111.1));
    EXPECT_EQ(send(stop(110), {}).charge, send({}, 111.1).charge);
    EXPECT_EQ(send(stop(90), {}, Side::sell).worst_price, price_near(89.1));
    EXPECT_EQ(send(stop(90), {}, Side::sell).charge, send({}, 89.1, Side::sell).charge);
    EXPECT_EQ(send(stop(90), {}).worst_price, send({}, {}).worst_price);
    EXPECT_EQ(send(stop(110), {}, Side::sell).worst_price, send({}, {}, Side::sell).worst_price);
}

TEST_F(Handled, AStopsLimitIsTheOneThatAVenueIsSent) {
    EXPECT_EQ(send(stop(95.37), {}, Side::sell).worst_price, price_near(94.42));
    EXPECT_EQ(send(stop(105.37), {}).worst_price, price_near(106.42));
}

TEST_F(Handled, AStopLimitsPriceCollarCountsFromItsStop) {
    board.shards[0].controls.price_collar = 0.05;
    EXPECT_EQ(send({}, 70, Side::sell).reason, Reason::price_collar);
    EXPECT_EQ(send(stop(72), 70, Side::sell).reason, Reason::none);
    EXPECT_EQ(send(stop(75), 70, Side::sell).reason, Reason::price_collar);
    EXPECT_EQ(send(stop(120), 98, Side::sell).reason, Reason::none);
}

TEST_F(Handled, StopsAtDifferentPricesAreNoDuplicates) {
    board.shards[0].controls.duplicates_max = 1;
    board.shards[0].has_more_rules = true;
    EXPECT_EQ(send(stop(110), {}).reason, Reason::none);
    EXPECT_EQ(send(stop(111), {}).reason, Reason::none);
    EXPECT_EQ(send(stop(111), {}).reason, Reason::duplicate_order);
}

TEST_F(Handled, WhatNoExchangeCouldWorkIsInvalid) {
    for (const Handling& handling :
         std::vector<Handling>{{.time_in_force = TimeInForce{7}},
                               {.display_quantity = -1},
                               {.display_quantity = 1, .time_in_force = fill_or_kill},
                               {.time_in_force = immediate_or_cancel, .post_only = true},
                               {.stop_price = price_near(101), .time_in_force = at_the_close},
                               {.stop_price = price_near(101), .post_only = true},
                               {.stop_price = Price{INT64_MAX}},
                               {.last_day = 1},
                               {.time_in_force = TimeInForce::good_till_date}}) {
        EXPECT_EQ(send(handling).reason, Reason::invalid_order);
    }
    EXPECT_EQ(send({.display_quantity = 1}, {}).reason, Reason::invalid_order);
    EXPECT_EQ(send({.post_only = true}, {}).reason, Reason::invalid_order);
    EXPECT_EQ(free(), dollars(1e6));
}

TEST_F(Handled, AFullRingStillHasRoomToCancel) {
    Answer last;
    for (Answer next; (next = send({.post_only = true})).reason == Reason::none;) last = next;
    EXPECT_EQ(send({}).reason, Reason::journal_behind);
    EXPECT_TRUE(checker->cancel(last.token));
}

}  // namespace
}  // namespace headroom::gateway
