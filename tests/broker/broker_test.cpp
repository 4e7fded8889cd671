// The races between a venue and the cluster.
#include "broker/broker_fixture.h"
#include "broker/trades.h"

namespace headroom::broker {
namespace {

TEST_F(BrokerTest, NothingIsReleasedOnAGuess) {
    ask(order(1, 10));
    link(StateChanged{State::down});
    ask(order(2, 10));
    ask(cancel(1));
    step(60s);
    EXPECT_EQ(new_requests(), Lines{"order 1"});
    EXPECT_EQ(new_reports(), Lines{"rejected 2 x10"});
    link(StateChanged{State::cancels_only});
    step(2500ms);
    EXPECT_EQ(new_requests(), (Lines{"cancel 1-1 1", "status 1", "cancel 1-2 1", "status 1"}));
    EXPECT_EQ(new_reports(), Lines{});
    hear({News::ended, "1-2"});
    step(60s);
    EXPECT_EQ(new_reports(), Lines{"cancelled 1 x10"});
    EXPECT_EQ(new_requests(), Lines{});
}

TEST_F(BrokerTest, AnExpiredOrderIsNeverSent) {
    OrderRequest late = order(1, 10);
    late.expires = expiry_at(now_ - 1ms);
    ask(late);
    EXPECT_EQ(new_requests(), Lines{});
    EXPECT_EQ(new_reports(), Lines{"rejected 1 x10"});
}

TEST_F(BrokerTest, AFillCountsOnceAndMayOvertakeTheAnswers) {
    ask(order(1, 10));
    ask(amend(2, 1, 20));
    fill("1", "a", 4);
    fill("1-1", "b", 16);
    hear({News::accepted, "1"});
    fill("1", "a", 4);
    hear({News::accepted, "1-1"});
    fill("1-1", "b", 16);
    hear({News::ended, "1-1", "", 20});
    step(60s);
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x4", "amended 2 x20", "fill 2 x16"}));
    EXPECT_EQ(new_drops(), (Lines{"fill 1 x4", "fill 2 x16"}));
    EXPECT_EQ(new_requests(), (Lines{"order 1", "amend 1-1 1"}));
}

TEST_F(BrokerTest, AnEndWaitsForItsFills) {
    ask(order(1, 10));
    hear({News::ended, "1", "", 4});
    step(1100ms);
    EXPECT_EQ(new_reports(), Lines{});
    EXPECT_EQ(alerts_, 1);
    fill("1", "a", 4);
    fill("1", "late", 1);
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x4", "cancelled 1 x6", "fill 1 x1"}));
}

TEST_F(BrokerTest, ACancelFollowsTheAnswerToAnAmend) {
    ask(order(1, 10));
    ask(amend(2, 1, 20));
    ask(amend(3, 1, 30));
    ask(cancel(2));
    EXPECT_EQ(new_requests(), (Lines{"order 1", "amend 1-1 1"}));
    hear({News::accepted, "1-1"});
    EXPECT_EQ(new_requests(), Lines{"cancel 1-2 1-1"});
    hear({News::ended, "1-2"});
    EXPECT_EQ(new_reports(), (Lines{"amend_rejected 3 x30", "amended 2 x20", "cancelled 2 x20"}));
}

TEST_F(BrokerTest, WhatTheVenueTakesAfterItWasGivenUpIsCancelled) {
    ask(order(1, 10));
    ask(amend(2, 1, 20));
    ask(order(3, 10));
    fill("1", "a", 10);
    hear({News::accepted, "1-1"});
    hear({News::rejected, "2"});
    hear({News::accepted, "2"});
    EXPECT_EQ(new_requests(),
              (Lines{"order 1", "amend 1-1 1", "order 2", "cancel 1-2 1-1", "cancel 2-1 2"}));
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x10", "amended 2 x20", "rejected 3 x10"}));
    EXPECT_EQ(control().drop_backlog, 2);
    hear({News::ended, "1-2", "", 10});
    hear({News::ended, "2-1"});
    EXPECT_EQ(new_reports(), Lines{"cancelled 2 x10"});
    EXPECT_EQ(control().drop_backlog, 0);
}

TEST_F(BrokerTest, AClosedLoginIsListedWithItsLastTerms) {
    ask(order(1, 10));
    ask(order(2, 10));
    ask(amend(3, 1, 20));
    close_login();
    ask(order(4, 10));
    EXPECT_EQ(new_drops(), Lines{});
    hear({News::accepted, "1-1"});
    ask(order(5, 10));
    EXPECT_EQ(new_requests(), (Lines{"order 1", "order 2", "amend 1-1 1"}));
    close_login();
    hear({News::rejected, "2"});
    fill("1-1", "a", 25);
    EXPECT_EQ(new_drops(), (Lines{"resting 2 x10", "resting 3 x20", "login_closed 0 x0",
                                  "released 2 x10", "fill 3 x20", "fill 3 x5"}));
    EXPECT_EQ(std::ranges::count_if(drops_[0], &DropEvent::is_surplus), 1);
    EXPECT_TRUE(drops_[0].back().is_surplus());
}

TEST_F(BrokerTest, BustsAndCorrectionsCountOnceInAnyOrder) {
    ask(order(1, 10));
    hear({.news = News::correction, .id = "1", .quantity = 7, .trade = "b", .undoes = "a"});
    fill("1", "a", 10);
    hear({.news = News::correction, .id = "1", .quantity = 6, .trade = "c", .undoes = "b"});
    EXPECT_EQ(control().net_fills.at(0).quantity, 6);
    for (const char* trade : {"d", "d", "e"}) {
        hear({.news = News::bust, .id = "1", .trade = trade, .undoes = "a"});
    }
    EXPECT_EQ(new_drops(), (Lines{"doubted 0 x0", "fill 1 x10", "fill 0 x10", "fill 0 x7",
                                  "cleared 0 x0", "fill 0 x7", "fill 0 x6", "fill 0 x6"}));
    EXPECT_TRUE(control().net_fills.empty());
    std::uint64_t fills = 0;
    for (const DropEvent& event : drops_[0]) {
        EXPECT_EQ(event.id, event.kind == DropKind::fill ? ++fills : 0);
    }
}

TEST_F(BrokerTest, AnAccountsSuccessorGetsNeitherItsNameNorItsLateReports) {
    ask(order(1, 10));
    fill("1", "a", 10);
    OrderRequest successors = order(2, 10);
    successors.flags = OrderRequest::flags_for(1);
    new_requests();
    ask(successors);
    EXPECT_EQ(new_requests(), Lines{});

    link(successor());
    new_drops();
    hear({.news = News::bust, .id = "1", .trade = "b", .undoes = "a"});
    hear({.id = "1",
          .quantity = 1,
          .trade = "c",
          .account = "A",
          .security = {listed_.instruments().front().symbol}});
    EXPECT_EQ(new_drops(), Lines{});
    EXPECT_EQ(alerts_, 2);
    successors.serial = 3;
    ask(successors);
    EXPECT_EQ(new_requests(), Lines{"order 2"});
}

TEST_F(BrokerTest, EachFillSaysWhichHolderOfThePlaceItIsFor) {
    ask(order(1, 10));
    fill("1", "a", 10);
    hear({.news = News::bust, .id = "1", .trade = "b", .undoes = "a"});
    ASSERT_EQ(new_drops(), (Lines{"fill 1 x10", "fill 0 x10"}));
    for (const DropEvent& each : drops_[0])
        EXPECT_TRUE(only_tells(each.kind) || each.generation() == 0);
    link(successor());
    link(Reported{{.quantity = 1,
                   .trade = "c",
                   .account = "B",
                   .security = {listed_.instruments().front().symbol}}});
    EXPECT_EQ(drops_[0].back().generation(), 1);
}

TEST_F(BrokerTest, AFillOfAnOrderThatHasOutlastedItsAccountIsHeld) {
    ask(order(1, 10));
    link(successor());
    fill("1", "a", 10);
    EXPECT_EQ(new_drops(), Lines{});
    EXPECT_EQ(alerts_, 1);
}

TEST_F(BrokerTest, ATradeOfAnUnknownNameWaitsForItsImport) {
    const Event trade{.quantity = 3, .trade = "a", .account = "A", .security = {"NEW"}};
    hear(trade);
    hear(trade);
    EXPECT_EQ(alerts_, 1);
    list({"NEW", "all", {.scan_range = 0.1}});
    hear(trade);
    EXPECT_EQ(new_drops(), (Lines{"doubted 0 x0", "fill 0 x3", "cleared 0 x0"}));
    EXPECT_EQ(drops_[0].at(1).instrument, InstrumentId{2});
}

TEST_F(BrokerTest, ItSeesThatALedgerIsAheadOfItsBooks) {
    EXPECT_EQ(losses_, 0);
    tell(venue::ledger, DropConfirm{1, 1, 1});
    EXPECT_EQ(losses_, 1);
}

TEST_F(BrokerTest, TheVenuesResendsDoNotMakeOldBooksLookWhole) {
    tell(self, Restarted{});
    tell(self, Reported{{.quantity = 5, .trade = "a", .account = "A", .security = {"S"}}});
    const Buffer books = exchange_->save(now_);
    exchange_ = make_broker(*this, settings_, self, reference_, *this);
    ASSERT_TRUE(exchange_->restore(now_, books));
    tell(self, Restarted{});
    tell(venue::ledger, DropConfirm{0, 1, 1});
    EXPECT_EQ(losses_, 1);
}

TEST_F(BrokerTest, EmptyOrOlderBooksDoNotPassForOnesThatHaveSentAnOrder) {
    ask(order(1, 10));
    const Buffer older = exchange_->save(now_);
    ask(order(2, 10));
    for (const int count : {1, 2}) {
        exchange_ = make_broker(*this, settings_, self, reference_, *this);
        if (count == 2) {
            ASSERT_TRUE(exchange_->restore(now_, older));
        }
        tell(self, Restarted{});
        tell(venue::ledger, DropConfirm{0, 1, drops_[0].size()});
        EXPECT_EQ(losses_, count);
    }
}

TEST_F(BrokerTest, ALateFillOfAReclaimedGatewaysOrderNamesIt) {
    ask(order(1, 10));
    hear({News::accepted, "1"});
    ask(cancel(1));
    hear({News::ended, "1"});
    close_login();
    new_drops();
    fill("1", "a", 4);
    EXPECT_EQ(new_drops(), Lines{"fill 1 x4"});
    EXPECT_TRUE(drops_[0].back().is_surplus());
}

TEST_F(BrokerTest, AnUnmarkedRepeatOfAForgottenTradeCountsOnce) {
    constexpr std::size_t count = Trades::remembered + 70'000;
    Event trade{.quantity = 1, .price = price_near(100), .account = "A", .security = {"S"}};
    const auto report = [&](std::size_t number) {
        trade.trade = std::to_string(number);
        tell(self, Reported{trade});
    };
    for (std::size_t number = 0; number < count; ++number) report(number);
    for (const std::size_t number : {0, 69'999}) report(number);
    EXPECT_EQ(control().fills, count);
    const Buffer books = exchange_->save(now_);
    exchange_ = make_broker(*this, settings_, self, reference_, *this);
    ASSERT_TRUE(exchange_->restore(now_, books));
    for (const std::size_t number : {std::size_t{1}, std::size_t{69'998}, count}) report(number);
    EXPECT_EQ(control().fills, count + 1);
}

}  // namespace
}  // namespace headroom::broker
