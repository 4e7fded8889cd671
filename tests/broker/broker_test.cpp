// The races between a venue and the cluster. The books are saved and restored after every step.
#include "broker/broker.h"

#include "protocol/operator.h"
#include "venue/exchange_fixture.h"

namespace headroom::broker {
namespace {

using adapter::Event;
using adapter::News;
using adapter::State;
using venue::amend;
using venue::cancel;
using venue::Lines;
using venue::order;

constexpr NodeId self{Role::exchange, 0};

class BrokerTest : public venue::ExchangeTest, Outlet {
protected:
    BrokerTest() {
        EXPECT_TRUE(reference_.add(Account{"A", "desk"}));
        exchange_ = make_broker(*this, settings_, self, reference_, *this);
        link(StateChanged{State::up});
    }

    void step(Duration time = 5ms) {
        run_for(time);
        const Buffer books = exchange_->save(now_);
        exchange_ = make_broker(*this, settings_, self, reference_, *this);
        ASSERT_TRUE(exchange_->restore(now_, books));
        tell(venue::ledger, DropConfirm{0, 1, drops_[0].size()});
    }
    void ask(const OrderRequest& one) { request({one}), step(); }
    template <class Message>
    void link(const Message& message) {
        tell(self, message), step();
    }
    void hear(Event event) {
        event.id = books_ + event.id;
        link(Reported{event});
    }
    void fill(const std::string& id, const std::string& trade, Quantity quantity) {
        hear({.news = News::fill, .id = id, .quantity = quantity, .trade = trade});
    }
    void close_login() { tell(venue::ledger, CloseLogin{0, venue::login, 100}), step(); }
    Lines new_requests() { return std::exchange(requests_, {}); }

    void send(adapter::Request request, std::uint32_t /*expires*/) override {
        constexpr std::array asks{"order", "amend", "cancel", "status"};
        books_ = request.id.substr(0, 7);
        const std::string replaces =
            request.replaces.empty() ? "" : " " + request.replaces.substr(7);
        requests_.push_back(asks.at(raw(request.ask)) + (" " + request.id.substr(7)) + replaces);
    }
    void on_books_lost(std::uint32_t /*shard*/) override { ++losses_; }

    std::string books_;
    Lines requests_;
    int losses_ = 0;
};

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
    fill("1", "a", 10);
    hear({News::accepted, "1-1"});
    ask(order(3, 10));
    hear({News::rejected, "2"});
    hear({News::accepted, "2"});
    EXPECT_EQ(new_requests(),
              (Lines{"order 1", "amend 1-1 1", "cancel 1-2 1-1", "order 2", "cancel 2-1 2"}));
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x10", "amend_rejected 2 x20", "rejected 3 x10"}));
    EXPECT_EQ(control().drop_backlog, 2);
    hear({News::ended, "1-2", "", 10});
    hear({News::ended, "2-1"});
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
                                  "released 2 x10", "fill 3 x20", "fill 0 x5"}));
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
    EXPECT_EQ(new_drops(), (Lines{"fill 1 x10", "fill 0 x10", "fill 0 x7", "fill 0 x7", "fill 0 x6",
                                  "fill 0 x6"}));
    EXPECT_TRUE(control().net_fills.empty());
    for (std::size_t place = 0; place < drops_[0].size(); ++place) {
        EXPECT_EQ(drops_[0][place].id, place + 1);
    }
}

TEST_F(BrokerTest, ATradeOfAnUnknownNameWaitsForItsImport) {
    const Event trade{.quantity = 3, .trade = "a", .account = "A", .security = {"NEW"}};
    hear(trade);
    hear(trade);
    EXPECT_EQ(alerts_, 1);
    Reference later = reference_;
    ASSERT_TRUE(later.add({"NEW", "all", {.scan_range = 0.1}}));
    tell(venue::ledger, ShardView{.additions = later.since(reference_.extent())});
    step();
    hear(trade);
    EXPECT_EQ(new_drops(), Lines{"fill 0 x3"});
    EXPECT_EQ(drops_[0].at(0).instrument, InstrumentId{2});
}

TEST_F(BrokerTest, ItSeesThatALedgerIsAheadOfItsBooks) {
    EXPECT_EQ(losses_, 0);
    tell(venue::ledger, DropConfirm{1, 1, 1});
    EXPECT_EQ(losses_, 1);
}

}  // namespace
}  // namespace headroom::broker
