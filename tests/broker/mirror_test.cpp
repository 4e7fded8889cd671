// A shadow cluster's adapter: copies of orders on one side, and the firm's drop copy on the other.
#include "broker/mirror.h"

#include <random>

#include "broker/broker_fixture.h"
#include "broker/trades.h"

namespace headroom::broker {
namespace {

using testing::Contains;
using testing::Not;

// An order's name at the venue is its serial.
class Mirrored : public BrokerTest {
protected:
    Mirrored() {
        settings_.shadow = true;
        step();
        restart();
    }

    void restart(bool has_only_trades = false) {
        mirror_.emplace(has_only_trades, [this](const Event& said) { tell(self, Reported{said}); });
        link(Restarted{});
        dynamic_cast<Broker&>(*exchange_)
            .for_each_open_request(std::bind_front(&Mirror::follow, &*mirror_));
    }
    void send(adapter::Request request, std::uint32_t /*expires*/) override {
        saved_.push_back(std::move(request));
    }
    void pass(Duration time = 5ms) {
        step(time);
        for (const auto& each : std::exchange(saved_, {}))
            mirror_->on_request(now_, each, is_in_step_);
        step();
    }
    void copy(OrderRequest one) {
        one.venue_data = one.serial;
        request({one});
        pass();
    }
    void venue_says(News news, int name, Event event = {}) {
        event.news = news;
        event.id = std::to_string(name);
        if (event.venue_id.empty()) event.venue_id = "V" + event.id;
        event.account = "A";
        event.security.symbol = "S";
        event.is_verbatim = true;
        mirror_->on_copy(now_, event);
        pass();
    }
    void venue_fills(int name, Quantity lots, const std::string& trade, Side side = Side::buy) {
        venue_says(News::fill, name,
                   {.quantity = lots, .price = price_near(100), .trade = trade, .side = side});
    }
    Quantity position() {
        const auto fills = control().net_fills;
        return fills.empty() ? 0 : fills.front().quantity;
    }

    std::optional<Mirror> mirror_;
    std::vector<adapter::Request> saved_;
    bool is_in_step_ = true;
};

TEST_F(Mirrored, AnOrderIsChargedForAsLongAsTheRealOneRests) {
    copy(order(1, 10));
    venue_says(News::accepted, 1);
    pass(3s);
    venue_fills(1, 4, "a");
    std::string recorded;
    for (const auto& [to, batch] : drop_batches_) {
        for (const NamedEvent& each : batch.names) {
            if (each.event.kind == DropKind::fill) recorded = each.ids.cl_ord_id;
        }
    }
    EXPECT_EQ(recorded, "1");
    copy(amend(2, 1, 8));
    venue_says(News::accepted, 2, {.venue_id = "V1", .replaces = "1"});
    EXPECT_EQ(control().open_orders, 1);
    venue_says(News::ended, 3, {.venue_id = "V1", .replaces = "2"});
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x4", "amended 2 x8", "cancelled 2 x4"}));
    EXPECT_EQ(new_drops(), Lines{"fill 1 x4"});
}

TEST_F(Mirrored, AFillInsideItsEndIsHeld) {
    copy(order(1, 10));
    venue_fills(1, 4, "a");
    venue_says(News::ended, 1, {.quantity = 4, .filled = 4});
    pass(200ms);
    EXPECT_EQ(alerts_, 0);
    copy(order(2, 10));
    venue_says(News::ended, 2, {.quantity = 4, .filled = 4});
    pass(200ms);
    EXPECT_THAT(new_drops(), Contains("doubted 0 x0"));
    EXPECT_EQ(position(), 4);
}

TEST_F(Mirrored, ButNoCountIsThatFollowsItsFillAheadOfTheCopy) {
    std::uint64_t serial = 0;
    for (const News state : {News::ended, News::rumour}) {
        const int name = static_cast<int>(++serial);
        venue_fills(name, 4, fmt::format("a{}", name));
        venue_says(state, name, {.quantity = 4, .filled = 4});
        if (state != News::ended) venue_fills(name, 6, "last"), venue_says(News::ended, name);
        copy(order(serial, 10));
        pass(200ms);
    }
    EXPECT_EQ(alerts_, 0);
    EXPECT_EQ(position(), 14);
}

TEST_F(Mirrored, NorOneThatFollowsTheCopysEndUnderANewOrderId) {
    copy(order(1, 10));
    venue_fills(1, 4, "a");
    request({cancel(1)});
    pass();
    venue_says(News::ended, 2, {.quantity = 4, .replaces = "1", .filled = 4});
    pass(200ms);
    venue_fills(1, 3, "b");
    venue_says(News::ended, 4, {.quantity = 7, .replaces = "3", .filled = 7});
    pass(200ms);
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Mirrored, WhatTheFirmNeverSentIsFreedOnceTheDropCopyProvesThat) {
    is_in_step_ = false;
    copy(order(1, 10));
    pass(1100ms);
    EXPECT_EQ(new_reports(), Lines{});
    is_in_step_ = true;
    pass(2100ms);
    EXPECT_EQ(new_reports(), Lines{"rejected 1 x10"});

    copy(order(2, 10));
    venue_says(News::accepted, 2);
    copy(amend(3, 2, 20));
    pass(1100ms);
    pass();
    EXPECT_EQ(new_reports(), Lines{"amend_rejected 3 x20"});
    EXPECT_EQ(control().open_orders, 1);
}

TEST_F(Mirrored, AnAmendThatTheDropCopyShowsFirstIsFollowed) {
    copy(order(1, 10));
    venue_says(News::accepted, 1);
    venue_says(News::accepted, 2, {.venue_id = "V1", .replaces = "1"});
    copy(amend(2, 1, 90));
    EXPECT_EQ(new_reports(), Lines{"amended 2 x90"});
}

TEST_F(Mirrored, APendingOrderWaitsForTheVenueWhichMayRejectItLater) {
    copy(order(1, 10));
    venue_says(News::listed, 1);
    pass(5s);
    venue_says(News::accepted, 1);
    EXPECT_EQ(new_reports(), Lines{});
    venue_says(News::rejected, 1);
    EXPECT_EQ(new_reports(), Lines{"cancelled 1 x10"});
}

TEST_F(Mirrored, APendingAmendIsOverOnceItsOrderStandsAsBefore) {
    copy(order(1, 10));
    venue_says(News::accepted, 1);
    copy(amend(2, 1, 90));
    venue_says(News::listed, 2, {.venue_id = "V1", .replaces = "1"});
    venue_says(News::described, 1);
    EXPECT_EQ(new_reports(), Lines{"amend_rejected 2 x90"});
}

TEST_F(Mirrored, AnAmendDoesNotShowThatItsOrderWasSent) {
    for (const int name : {1, 3}) {
        copy(order(name, 10));
        copy(amend(name + 1, name, 9));
        name == 1 ? venue_says(News::rejected, name) : pass(1100ms);
        EXPECT_EQ(control().open_orders, 0);
    }
}

TEST_F(Mirrored, AFillFindsItsOrderAtOnceAfterARestart) {
    restart(/*has_only_trades=*/true);
    copy(order(1, 10));
    restart(/*has_only_trades=*/true);
    venue_fills(1, 10, "a");
    EXPECT_EQ(new_reports(), Lines{"fill 1 x10"});
}

TEST_F(Mirrored, ItsOwnAnswersProveNoFillLaterThanALoad) {
    OrderRequest lasting = order(1, 10);
    lasting.venue_data = 1;
    place(lasting, {.time_in_force = TimeInForce::good_till_cancelled});
    pass();
    venue_says(News::accepted, 1);
    link(CutoffsStated{{.load = {.edition = 1, .time_s = 1000}}});
    pass(2s);
    venue_says(News::fill, 1,
               {.quantity = 5, .price = price_near(100), .trade = "a", .time_s = 999});
    EXPECT_EQ(position(), 0);
    EXPECT_THAT(new_drops(), Contains("doubted 0 x0"));
}

TEST_F(Mirrored, AFillThatOvertakesItsOrderIsBookedOnceUnderIt) {
    venue_fills(1, 4, "a");
    venue_says(News::ended, 1);
    copy(order(1, 10));
    pass(1s);
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x4", "cancelled 1 x6"}));
    EXPECT_EQ(new_drops(), Lines{"fill 1 x4"});

    venue_fills(2, 3, "b");
    pass(1s);
    EXPECT_EQ(position(), 7);
    copy(order(2, 10));
    venue_fills(2, 3, "b");
    pass(1s);
    EXPECT_EQ(new_reports(), Lines{"fill 2 x3"});
    EXPECT_EQ(position(), 7);
}

TEST_F(Mirrored, AnAmendThatItWouldBlockIsFollowedAndANamesakeIsNot) {
    copy(order(1, 10));
    venue_says(News::accepted, 1);
    venue_says(News::fill, 1,
               {.venue_id = "W",
                .quantity = 2,
                .price = price_near(100),
                .trade = "a",
                .side = Side::sell});
    venue_says(News::accepted, 5, {.replaces = "1"});
    venue_fills(5, 50, "b");
    pass(2s);
    EXPECT_EQ(new_reports(), Lines{"fill 1 x50"});
    EXPECT_EQ(position(), 48);
    EXPECT_THAT(new_drops(), Not(Contains("doubted 0 x0")));
}

// A trade's key within its order is a hash of its ExecID, seeded with the order's number.
TEST_F(Mirrored, LikeFillsOfTwoOrdersAreBothBookedThoughTheirKeysCollide) {
    std::string second;
    for (int id = 101; id < 1000; ++id) {
        const std::string name = fmt::format("E{}", id);
        if (Trades::key_of(name, 2) == Trades::key_of("E100", 1)) second = name;
        if (Trades::key_of(name.substr(1), 2) == Trades::key_of("100", 1)) second = name.substr(1);
    }
    ASSERT_NE(second, "");
    copy(order(1, 1));
    copy(order(2, 1));
    venue_fills(1, 1, second.size() == 3 ? "100" : "E100");
    venue_fills(2, 1, second);
    EXPECT_EQ(position(), 2);
}

TEST_F(Mirrored, WithOnlyTradesAnOrderRestsUntilItsCancelUnlessItIsImmediate) {
    restart(/*has_only_trades=*/true);
    copy(order(1, 10));
    place(order(2, 5), {.time_in_force = TimeInForce::immediate_or_cancel});
    pass();
    pass(3s);
    EXPECT_EQ(new_reports(), Lines{"cancelled 2 x5"});
    copy(cancel(1));
    EXPECT_EQ(new_reports(), Lines{"cancelled 1 x10"});
}

TEST_F(Mirrored, PositionsMatchAndNothingStaysChargedWhateverComesFirstOrTwice) {
    std::mt19937 random(46);
    Quantity traded = 0;
    for (int name = 1; name <= 60; ++name) {
        const bool is_sent = random() % 8 != 0;
        const auto copy_at = random() % 6;  // The last is for an order that would be blocked.
        for (unsigned moment = 0; moment < 5; ++moment) {
            if (moment == copy_at) copy(order(name, 10));
            if (random() % 16 == 0) restart();
            if (random() % 6 == 0) pass(random() % 2 == 0 ? 150ms : 1200ms);
            if (!is_sent) continue;
            if (moment == 0) venue_says(News::accepted, name);
            if (moment == 4) venue_says(News::ended, name);
            if (moment % 4 != 0) venue_fills(name, 3, fmt::format("{}.{}", name, moment % 2));
        }
        traded += is_sent ? 6 : 0;
    }
    for (int second = 0; second < 4; ++second) pass(1s);
    EXPECT_EQ(position(), traded);
    EXPECT_EQ(control().open_orders, 0);
    EXPECT_THAT(new_drops(), Not(Contains("doubted 0 x0")));
}

}  // namespace
}  // namespace headroom::broker
