// A reduce-only order goes to no venue behind orders or fills that leave it nothing to close.
#include "broker/broker_fixture.h"
#include "fix_venue/reports.h"
#include "protocol/positions.h"
#include "support/known_issue.h"

namespace headroom::broker {
namespace {

class ReduceOnlyAtAVenue : public BrokerTest {
protected:
    void hold(Quantity quantity, std::uint64_t fills_through = 0, Duration age = {}) {
        tell(venue::ledger, HeldPositions{0, now_ - age, fills_through, {{{}, {}, quantity}}});
    }
    static OrderRequest sale(std::uint64_t serial, double price, std::uint8_t flags = 0) {
        OrderRequest request = order(serial, 100);
        request.side = Side::sell;
        request.price = price_near(price);
        request.flags = flags;
        return request;
    }
    static OrderRequest close(std::uint64_t serial, double price) {
        return sale(serial, price, OrderRequest::reduce_only);
    }
    Lines sent_for(const OrderRequest& one) {
        request({one});
        run_for(5ms);
        return new_requests();
    }
    void venue_says(Event event) {
        event.id = books_ + event.id;
        tell(self, Reported{event});
    }
    void rest(const OrderRequest& one) {
        sent_for(one);
        venue_says({News::accepted, std::to_string(one.serial)});
    }
    Lines amend_first(std::uint64_t serial, double price) {
        OrderRequest change = sale(serial, price);
        change.kind = RequestKind::amend;
        change.replaces = 1;
        return sent_for(change);
    }
    void sell_nameless(const std::string& venue_id) {
        tell(self, Reported{{.venue_id = venue_id,
                             .quantity = 30,
                             .price = price_near(100),
                             .trade = venue_id + "/T",
                             .account = "A",
                             .security = {"S"},
                             .side = Side::sell,
                             .is_verbatim = true}});
        run_for(5ms);
    }
    void sell_all() {
        sent_for(sale(1, 100));
        venue_says({.news = News::fill, .id = "1", .quantity = 100, .trade = "T"});
    }
};

TEST_F(ReduceOnlyAtAVenue, AFillThatNoLedgerHasBookedCounts) {
    hold(100);
    sell_all();
    EXPECT_EQ(sent_for(close(2, 99)), Lines{});
    hold(100);
    EXPECT_EQ(sent_for(close(3, 99)), Lines{});
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x100", "cancelled 2 x100", "cancelled 3 x100"}));
}

TEST_F(ReduceOnlyAtAVenue, ACheckpointKeepsThePositions) {
    hold(100);
    step();
    sell_all();
    step();
    EXPECT_EQ(sent_for(close(2, 99)), Lines{});
}

TEST_F(ReduceOnlyAtAVenue, APositionFromBeforeTheLastBootGivesWayToANewOne) {
    run_for(1s);
    hold(0);
    const Buffer books = exchange_->save(now_);
    now_ -= 500ms;
    exchange_ = make_broker(*this, settings_, self, reference_, *this);
    ASSERT_TRUE(exchange_->restore(now_, books));
    hold(100);
    EXPECT_EQ(sent_for(close(1, 99)), Lines{"order 1"});
}

TEST_F(ReduceOnlyAtAVenue, ItsOwnNamelessFillThatOvertakesItsAnswerCancelsNothing) {
    hold(100);
    sent_for(close(1, 100));
    sell_nameless("V");
    venue_says({News::accepted, "1", "V"});
    run_for(5ms);
    EXPECT_EQ(new_requests(), Lines{});
    EXPECT_EQ(new_drops(), Lines{"fill 1 x30"});
}

TEST_F(ReduceOnlyAtAVenue, AnOutsideTradeWaitsForThatAnswerOnly) {
    hold(100);
    sent_for(close(1, 100));
    sell_nameless("W");
    venue_says({News::accepted, "1", "V"});
    run_for(5ms);
    EXPECT_EQ(new_requests(), Lines{"cancel 1-1 1"});
    EXPECT_EQ(new_drops(), Lines{"fill 0 x30"});
}

TEST_F(ReduceOnlyAtAVenue, AndForASecondAtMostEvenAcrossACheckpoint) {
    hold(100);
    sent_for(close(1, 100));
    sell_nameless("W");
    step();
    run_for(1100ms);
    EXPECT_EQ(new_drops(), Lines{"fill 0 x30"});
}

TEST_F(ReduceOnlyAtAVenue, AFillThatIsBookedCountsOnce) {
    hold(200);
    sell_all();
    hold(100, 1);
    EXPECT_EQ(sent_for(close(2, 99)), Lines{"order 2"});
}

TEST_F(ReduceOnlyAtAVenue, AnOrderThatTheVenueHasNotAnsweredMayHaveTraded) {
    hold(100);
    sent_for(sale(1, 100));
    EXPECT_EQ(sent_for(close(2, 99)), Lines{});
    venue_says({News::accepted, "1"});
    EXPECT_EQ(sent_for(close(3, 99)), Lines{"order 2"});
}

TEST_F(ReduceOnlyAtAVenue, AnOrderWhoseCancelHasLeftIsAheadOfNone) {
    hold(100);
    sent_for(sale(1, 101));
    sent_for(cancel(1));
    EXPECT_EQ(sent_for(close(2, 102)), Lines{"order 2"});
}

TEST_F(ReduceOnlyAtAVenue, UnlessTheVenueRefusesThat) {
    hold(100);
    rest(sale(1, 101));
    sent_for(cancel(1));
    rest(close(2, 102));
    const fix::Incoming refusal{{{35, "9"}, {11, books_ + "1-1"}, {39, "0"}, {434, "1"}}};
    for (const Event& event : fix_venue::events_in(refusal)) tell(self, Reported{event});
    run_for(5ms);
    EXPECT_EQ(new_requests(), Lines{"cancel 2-1 2"});
    EXPECT_EQ(sent_for(close(3, 102)), Lines{});
}

TEST_F(ReduceOnlyAtAVenue, ACancelThatWaitsBehindAnAmendHasNotLeft) {
    hold(100);
    rest(sale(1, 101));
    amend_first(2, 101.5);
    EXPECT_EQ(sent_for(cancel(1)), Lines{});
    EXPECT_EQ(sent_for(close(3, 102)), Lines{});
}

TEST_F(ReduceOnlyAtAVenue, AnUnansweredAmendTowardsTheMarketMayHaveTraded) {
    hold(100);
    rest(sale(1, 105));
    amend_first(2, 99);
    EXPECT_EQ(sent_for(close(3, 98)), Lines{});
}

TEST_F(ReduceOnlyAtAVenue, ButItCancelsOnlyTheRestingOnesThatItWouldBeAheadOf) {
    hold(100);
    rest(sale(1, 105));
    rest(close(2, 102));
    EXPECT_EQ(amend_first(3, 103), Lines{"amend 1-1 1"});
    venue_says({News::rejected, "1-1"});
    run_for(5ms);
    new_requests();
    EXPECT_EQ(amend_first(4, 101), (Lines{"amend 1-2 1", "cancel 2-1 2"}));
}

TEST_F(ReduceOnlyAtAVenue, AnOutsideTradeCancelsItWithoutWaitingForALedger) {
    hold(100);
    rest(close(1, 102));
    tell(self,
         Reported{
             {.quantity = 1, .trade = "T", .account = "A", .security = {"S"}, .side = Side::sell}});
    run_for(5ms);
    EXPECT_EQ(new_requests(), Lines{"cancel 1-1 1"});
}

TEST_F(ReduceOnlyAtAVenue, OneThatFillsBeforeItsCancelArrivesOpensNoPosition) {
    hold(100);
    rest(close(1, 102));
    tell(self, Reported{{.quantity = 100,
                         .trade = "T",
                         .account = "A",
                         .security = {"S"},
                         .side = Side::sell}});
    run_for(5ms);
    venue_says({.news = News::fill, .id = "1", .quantity = 100, .trade = "U"});
    const Quantity position = 100 + control().net_fills.at(0).quantity;
    support::known_issue("reduce-only-behind-a-fill", position, {.right = 0, .wrong = -100});
}

TEST_F(ReduceOnlyAtAVenue, APositionThatIsOldOrOvertakenCancelsNothing) {
    run_for(10s);
    hold(0, 0, positions_believed_for + 1ms);
    EXPECT_EQ(sent_for(close(1, 102)), Lines{"order 1"});
    hold(100);
    hold(0, 0, 1ms);
    run_for(5ms);
    EXPECT_EQ(new_requests(), Lines{});
}

TEST_F(ReduceOnlyAtAVenue, TheLastPositionStandsWhileItsShardIsSilent) {
    step();
    hold(100);
    rest(close(1, 102));
    run_for(2 * positions_believed_for);
    sell_nameless("W");
    run_for(5ms);
    EXPECT_EQ(new_requests(), Lines{"cancel 1-1 1"});
}

TEST_F(ReduceOnlyAtAVenue, SoItDoesAtASimulatedExchangeThatRestarts) {
    start();
    hold(100);
    sent_for(close(1, 102));
    run_for(2 * positions_believed_for);
    EXPECT_EQ(new_reports(), Lines{});
    for (int restart = 0; restart < 2; ++restart) {
        const Buffer books = exchange_->save(now_);
        exchange_ = venue::make_exchange(*this, settings_, reference_);
        ASSERT_TRUE(exchange_->restore(now_, books));
        request({});
    }
    tell({Role::tool, 1}, venue::OutsideTrade{.id = 1, .quantity = 30, .side = Side::sell});
    run_for(5ms);
    EXPECT_EQ(new_reports(), Lines{"cancelled 1 x100"});
}

TEST_F(ReduceOnlyAtAVenue, AndAtOneWhoseMachineBoots) {
    start();
    run_for(10s);
    hold(100);
    sent_for(close(1, 102));
    now_ -= 9s;
    for (Instant saved_at : {now_ + 9s, now_}) {
        const Buffer books = exchange_->save(saved_at);
        exchange_ = venue::make_exchange(*this, settings_, reference_);
        ASSERT_TRUE(exchange_->restore(now_, books));
        request({});
    }
    tell({Role::tool, 1}, venue::OutsideTrade{.id = 1, .quantity = 30, .side = Side::sell});
    run_for(5ms);
    EXPECT_EQ(new_reports(), Lines{"cancelled 1 x100"});
}

class ReduceOnlyAfterARestart : public ReduceOnlyAtAVenue {
protected:
    // Another 30 of the 100 shares are sold as soon as the adapter is back.
    ReduceOnlyAfterARestart() {
        hold(100);
        rest(close(1, 102));
        for (int restart = 0; restart < 2; ++restart) {
            run_for(1s);
            write_rows();
            auto successor = make_broker(*this, settings_, self, reference_, *this);
            EXPECT_TRUE(successor->take_over(now_, rows_));
            rows_owner_ = (exchange_ = std::move(successor)).get();
        }
        sell_nameless("W");
    }
    Lines cancels() {
        run_for(2s);
        Lines sent = new_requests();
        std::erase_if(sent, [](const std::string& each) { return !each.starts_with("cancel"); });
        return sent;
    }
};

TEST_F(ReduceOnlyAfterARestart, ASilentShardsLastPositionStands) {
    EXPECT_EQ(cancels().at(0), "cancel 1-1 1");
}

TEST_F(ReduceOnlyAfterARestart, ItGivesWayToAShardThatIsHeard) {
    run_for(500ms);
    tell(venue::ledger, DropConfirm{0, 1, 0});
    EXPECT_EQ(cancels(), Lines{});
}

TEST_F(ReduceOnlyAfterARestart, WhoseWordCountsAtOnce) {
    hold(100);
    run_for(5ms);
    EXPECT_EQ(new_requests(), Lines{"cancel 1-1 1"});
}

}  // namespace
}  // namespace headroom::broker
