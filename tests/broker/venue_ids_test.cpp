// The names that a venue gives to orders and trades, and the amends that only it may reject.
#include "broker/matrices_fixture.h"
#include "broker/order_ids.h"
#include "broker/trades.h"
#include "protocol/labels.h"
#include "protocol/trader_cancel.h"
#include "support/known_issue.h"

namespace headroom::broker {
namespace {

class VenueNames : public Matrices {
protected:
    void copy_says(const std::string& fields) {
        is_copy_ = true;
        says(fields + "|11=|150=F|31=100");
        is_copy_ = false;
    }
    // Each once, as "serial ClOrdID OrderID ExecID ExecRefID".
    Lines recorded() {
        std::map<std::uint64_t, std::string> lines;
        for (const auto& [to, batch] : drop_batches_) {
            for (const auto& [place, event, ids] : batch.names) {
                EXPECT_EQ(drops_[0].at(place).id, event.id);
                const std::string name = ids.cl_ord_id.substr(ids.cl_ord_id.empty() ? 0 : 7);
                lines[place] = fmt::format("{} {}|{}|{}|{}", event.token.serial, name, ids.order_id,
                                           ids.exec_id, ids.exec_ref_id);
            }
        }
        Lines all;
        for (const auto& [place, line] : lines) all.push_back(line);
        return all;
    }
    // What only tells an order's owner, as "kind serial xquantity".
    Lines told_by_ledger() {
        constexpr std::array kinds{"busted",        "superseded", "corrected",
                                   "amend_pending", "amended",    "amend_rejected"};
        Lines lines;
        for (const DropEvent& each : drops_[0]) {
            if (!only_tells(each.kind) || each.kind == DropKind::named) continue;
            lines.push_back(fmt::format("{} {} x{}",
                                        kinds.at(raw(each.kind) - raw(DropKind::busted)),
                                        each.token.serial, each.quantity));
        }
        return lines;
    }
    void amend_price() {
        OrderRequest change = amend(2, 1, 10);
        change.price = price_near(101);
        ask(change);
    }
    void close_under_a_held_amend() {
        ask(amend(2, 1, 6));
        close_login();
        run_for(16s);
        close_login();
        EXPECT_THAT(new_drops(), Contains("resting 1 x10"));
        EXPECT_EQ(told_by_ledger(), Lines{"amend_pending 2 x6"});
        EXPECT_EQ(new_reports(), Lines{});
    }
};

TEST_F(VenueNames, GoOnTheDropCopyWithEachOrderAmendAndTrade) {
    ask(amend(2, 1, 20));
    says("11=@1-1|37=W|150=5|39=0|151=20");
    copy_says("37=W|17=a|39=1|32=4|14=4|151=16");
    says("11=@1-1|37=W|17=b|19=a|150=H|39=0|151=16");
    says("11=|37=X|17=c|150=F|39=2|32=1|31=100");
    EXPECT_EQ(recorded(), (Lines{"1 1|||", "1 1|V||", "2 1-1|||", "2 1-1|W||", "2 1-1|W|a|",
                                 "0 1-1|W|b|a", "0 |X|c|"}));
}

TEST_F(BrokerTest, AStandbyKnowsWhoseEachOrderIs) {
    for (const char* trader : {"TWAP", "VWAP"}) {
        const std::uint64_t place = requests_sent_++;
        tell(venue::gateway, LabelledBatch{{venue::login, 0, place, {order(place + 1, 10)}},
                                           {{place, pack({.trader = trader})}}});
        step();
    }
    take_over();
    last_labels_ = {};
    tell(venue::ledger, TraderCancel{{trader_key("TWAP")}});
    step();
    EXPECT_EQ(last_labels_.trader, "TWAP");
    EXPECT_EQ(control().cancels_waiting, 1);
}

TEST_F(BrokerTest, AStandbyTellsShardZeroOfEachFillOfACountedTrader) {
    for (const char* trader : {"TWAP", "VWAP"}) {
        const std::uint64_t place = requests_sent_++;
        tell(venue::gateway, LabelledBatch{{venue::login, 0, place, {order(place + 1, 10)}},
                                           {{place, pack({.trader = trader})}}});
        step();
    }
    fill("1", "before the limit", 1);
    tell(venue::ledger, CountedTraders{{trader_key("TWAP")}});
    step();
    fill("1", "a", 1);
    fill("1", "a", 1);
    fill("2", "b", 1);
    close_login();
    fill("1", "c", 8);
    step();
    std::vector<Incarnation> logins;
    for (const DropEvent& each : drops_[0]) {
        if (each.kind != DropKind::executed) continue;
        EXPECT_EQ(TraderKey{each.id}, trader_key("TWAP"));
        logins.push_back(each.token.incarnation);
    }
    EXPECT_EQ(logins, (std::vector{venue::login, Incarnation{}}));
}

TEST_F(VenueNames, ACancelGoesOutWithItsOwnLabels) {
    const Labels labels{.trader = "RISK", .fields = {{1028, "Y"}}};
    const std::uint64_t place = requests_sent_++;
    tell(venue::gateway,
         LabelledBatch{{venue::login, 0, place, {cancel(1)}}, {{place, pack(labels)}}});
    EXPECT_EQ(new_requests(), Lines{"cancel 1-1 1"});
    EXPECT_EQ(last_labels_, labels);
}

TEST_F(VenueNames, AreKeptUntilALedgerHasSavedThem) {
    tell(self, Reported{{.id = books_ + "1", .quantity = 1, .trade = "a"}});
    const Buffer books = exchange_->save(now_);
    exchange_ = make_broker(*this, settings_, self, reference_, *this);
    ASSERT_TRUE(exchange_->restore(now_, books));
    tell(venue::ledger, DropConfirm{0, 2, drops_[0].size()});
    step();
    EXPECT_THAT(recorded(), Contains("1 1||a|"));
}

TEST_F(VenueNames, ABustOrCorrectionIsAlsoToldThroughTheLedger) {
    says("17=a|150=F|39=1|32=4|31=100|14=4|151=6");
    close_login();
    says("17=b|19=a|150=G|39=1|32=3|31=100|14=3|151=6");
    says("19=b|150=H|39=0|14=0|151=6");
    EXPECT_EQ(told_by_ledger(), (Lines{"superseded 1 x4", "corrected 1 x3", "busted 1 x3"}));
}

TEST_F(VenueNames, ABustCountsTheLaterFillsOfTheSameTerms) {
    says("17=a|150=F|39=1|32=2|31=100|14=2|151=8");
    says("17=b|150=F|39=1|32=2|31=100|14=4|151=6");
    says("17=c|150=F|39=1|32=2|31=99|14=6|151=4");
    says("17=d|150=F|39=1|32=2|31=100|14=8|151=2");
    says("17=e|19=b|150=H|39=1|14=6|151=2");
    const auto bust = std::ranges::find(drops_[0], DropKind::busted, &DropEvent::kind);
    ASSERT_NE(bust, drops_[0].end());
    EXPECT_EQ(bust->asker, 1);
}

TEST_F(VenueNames, AFillAndItsBustFindTheirOrderUnderAnyOfThem) {
    ask(amend(2, 1, 20));
    says("11=@1-1|37=W|150=5|39=0|151=20");
    copy_says("37=V|17=a|39=1|32=4|14=4|151=6");
    is_copy_ = true;
    says("11=|37=W|19=a|150=H|39=0|151=16");
    EXPECT_EQ(new_reports(), (Lines{"amended 2 x20", "fill 2 x4", "busted 2 x4"}));
    EXPECT_EQ(alerts_, 0);
}

TEST_F(VenueNames, AnOlderCorrectionThatAResetSkippedDoesNotWin) {
    says("17=a|150=F|39=1|32=3|31=100|14=3|151=7");
    const std::string older = "17=b|19=a|150=G|39=1|32=2|31=100|14=2|151=7";
    const std::string newer = "17=c|19=a|150=G|39=1|32=1|31=100|14=1|151=7";
    says(newer);
    is_copy_ = true;
    for (const std::string& each : {older, newer, older}) {
        says(each);
        EXPECT_EQ(position(), 1);
    }
    EXPECT_FALSE(is_stopped());
    says("17=d|19=a|150=H|39=0|14=0|151=7");
    EXPECT_EQ(position(), 0);
}

TEST_F(VenueNames, AFillAndItsBustAreToldThoughBothOvertakeTheOrdersAnswer) {
    ask(order(2, 10));
    copy_says("37=W|17=a|39=1|32=4|14=4|151=6");
    is_copy_ = true;
    says("11=|37=W|19=a|150=H|39=0|14=0|151=6");
    is_copy_ = false;
    says("11=@2|37=W|150=0|39=0|151=10");
    EXPECT_EQ(new_reports(), (Lines{"fill 2 x4", "busted 2 x4"}));
    EXPECT_EQ(position(), 0);
}

// These two names, of the first and the third order, have the same second key.
TEST_F(VenueNames, ABustIsNotTakenForAnotherOrdersWithALikeName) {
    ASSERT_EQ(Trades::key_of("E16", 1), Trades::key_of("E14", 3));
    says("17=a|150=F|39=1|32=2|31=100|14=2|151=8");
    ask(order(2, 10)), ask(order(3, 10));
    copy_says("37=W|17=b|39=1|32=4|14=4|151=6");
    for (const char* name : {"", "@3"})
        says(fmt::format("11={}|37=W|17=E14|19=b|150=H|39=0|14=0|151=6", name));
    says("17=E16|19=a|150=H|39=0|14=0|151=8");
    EXPECT_EQ(position(), 0);
}

TEST_F(VenueNames, AnEndedOrderLosesThemWithTheDay) {
    says("150=4|39=4");
    new_reports();
    copy_says("17=a|39=1|32=1|14=1|151=9");
    EXPECT_EQ(new_reports(), Lines{"fill 1 x1"});
    open_day("2027-01-22");
    copy_says("17=b|39=1|32=2|14=3|151=7");
    EXPECT_EQ(new_reports(), Lines{});
    EXPECT_EQ(position(), 3);
}

TEST_F(VenueNames, OrAfterHalfADayWhereNoneIsClosed) {
    says("150=4|39=4");
    new_reports();
    now_ += OrderIds::day_length;
    step(1s);
    copy_says("17=a|39=1|32=1|14=1|151=9");
    EXPECT_EQ(new_reports(), Lines{});
}

TEST_F(VenueNames, ALastFillThatOvertakesAReplacedIsBookedOnceAndToldAfterIt) {
    amend_price();
    copy_says("17=a|39=2|32=10|14=10|151=0");
    EXPECT_EQ(new_reports(), Lines{});
    says("11=@1-1|150=5|39=0|151=10|44=101");
    says("11=@1-1|17=a|150=F|39=2|32=10|31=100|14=10|151=0");
    EXPECT_EQ(new_reports(), (Lines{"amended 2 x10", "fill 2 x10"}));
    EXPECT_EQ(new_drops(), Lines{"fill 2 x10"});
    EXPECT_EQ(alerts_, 0);
}

TEST_F(VenueNames, OrAfterTheRejectionIfThatIsTheAnswer) {
    amend_price();
    copy_says("17=a|39=2|32=10|14=10|151=0");
    says("35=9|11=@1-1|41=@1|434=2|39=2");
    EXPECT_EQ(new_reports(), (Lines{"amend_rejected 2 x10", "fill 1 x10"}));
    EXPECT_EQ(new_drops(), Lines{"fill 1 x10"});
}

TEST_F(VenueNames, ButItWaitsNoLongerThanHalfASecondAndItsBustWaitsBehindIt) {
    amend_price();
    is_copy_ = true;
    says("17=a|150=F|39=2|32=10|31=100|14=10|151=0");
    says("19=a|150=H|39=2|14=0|151=0");
    step(500ms);
    EXPECT_EQ(new_drops(), (Lines{"fill 1 x10", "fill 0 x10"}));
    EXPECT_EQ(alerts_, 0);
}

TEST_F(VenueNames, OrAfterAStatusIfTheAnswerIsLost) {
    amend_price();
    copy_says("17=a|39=2|32=10|14=10|151=0");
    says("11=@1-1|150=I|39=2|14=10|151=0|44=101");
    EXPECT_EQ(new_reports(), (Lines{"amended 2 x10", "fill 2 x10"}));
    EXPECT_EQ(control().open_orders, 0);
}

TEST_F(VenueNames, AnAmendThatOutlivesItsLoginIsToldAsTheVenueTakesIt) {
    close_under_a_held_amend();
    says("11=@1-1|41=@1|150=5|39=0|14=0|151=6|44=100");
    EXPECT_EQ(told_by_ledger(), (Lines{"amend_pending 2 x6", "amended 2 x6"}));
    says("11=@1-1|150=F|39=2|32=6|31=100|14=6|151=0");
    EXPECT_EQ(new_drops(), (Lines{"fill 1 x6", "released 1 x4"}));
}

TEST_F(VenueNames, OneThatIsTakenInTimeIsOnRecordToo) {
    ask(amend(2, 1, 6));
    says("11=@1-1|41=@1|150=5|39=0|14=0|151=6|44=100");
    says("11=@1-1|150=4|39=4");
    EXPECT_EQ(told_by_ledger(), Lines{"amended 2 x6"});
    EXPECT_EQ(std::ranges::find(drops_[0], DropKind::amended, &DropEvent::kind)->connection,
              DropEvent::ordinary);
}

TEST_F(VenueNames, OneThatAddsNoChargeHoldsUpTheCloseOnlyForItsFirstSecond) {
    ask(amend(2, 1, 6));
    run_for(1300ms);
    close_login();
    close_login();
    EXPECT_THAT(new_drops(), Contains("resting 1 x10"));
    EXPECT_EQ(told_by_ledger(), Lines{"amend_pending 2 x6"});
}

TEST_F(VenueNames, OrAsItRefusesIt) {
    close_under_a_held_amend();
    says("35=9|11=@1-1|41=@1|434=2|39=0");
    EXPECT_EQ(told_by_ledger(), (Lines{"amend_pending 2 x6", "amend_rejected 2 x6"}));
    EXPECT_EQ(control().open_orders, 1);
}

// Resets have lost the order's first answer and each status.
TEST_F(VenueNames, ANamelessFillIsToldThoughOnlyCancelRejectsNameItsOrder) {
    ask(order(2, 10));
    copy_says("37=W|17=a|39=1|32=4|14=4|151=6");
    ask(cancel(2));
    for (int count = 0; count < 2; ++count) says("35=9|11=@2-1|41=@2|37=W|434=1|39=4");
    EXPECT_EQ(position(), 4);
    EXPECT_EQ(new_reports(), (Lines{"fill 2 x4", "cancelled 2 x6"}));
}

TEST_F(VenueNames, AFillUnderAnOrderIdThatNoAnswerEverGaveStopsNothing) {
    ask(order(2, 10));
    copy_says("37=W|17=a|39=1|32=4|14=4|151=6");
    ask(amend(3, 2, 12));
    says("11=@2-1|37=X|150=I|39=1|14=4|151=8");
    step(5s);
    EXPECT_EQ(position(), 4);
    support::known_issue("order-id-never-given", is_stopped(), {.right = false, .wrong = true});
}

TEST_F(VenueNames, AnAmendThatCrossesABustIsToldAsTheVenueTakesIt) {
    ask(amend(2, 1, 6));
    says("17=a|150=F|39=1|32=7|31=100|14=7|151=3");
    says("19=a|150=H|39=0|14=0|151=3");
    says("11=@1-1|150=5|39=0|14=0|151=6");
    EXPECT_THAT(new_requests(), Contains("cancel 1-2 1-1"));
    EXPECT_EQ(new_reports().back(), "amended 2 x6");
    EXPECT_TRUE(is_stopped());
    says("11=@1-2|150=4|39=4|14=0");
    EXPECT_EQ(new_reports(), Lines{});
    EXPECT_FALSE(is_stopped());
    EXPECT_TRUE(is_at_rest());
}

TEST_F(VenueNames, SoIsOneToJustWhatHasFilled) {
    ask(amend(2, 1, 6));
    says("17=a|150=F|39=1|32=6|31=100|14=6|151=4");
    says("11=@1-1|150=5|39=2|38=6|14=6|151=0");
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x6", "amended 2 x6"}));
    EXPECT_EQ(alerts_, 0);
    EXPECT_TRUE(is_at_rest());
}

TEST_F(VenueNames, AndOneWhoseAnswerIsFarBehindTheLastFill) {
    amend_price();
    copy_says("17=a|39=2|32=10|14=10|151=0");
    step(3s);
    EXPECT_EQ(new_reports(), Lines{"fill 1 x10"});
    EXPECT_THAT(new_requests(), Contains("status 1-1"));
    says("11=@1-1|150=5|39=0|151=10|44=101");
    EXPECT_EQ(new_reports(), Lines{"amended 2 x10"});
    EXPECT_EQ(alerts_, 0);
    EXPECT_TRUE(is_at_rest());
}

TEST_F(VenueNames, AndOneThatReopensAFilledOrderWithItsFillsAndItsEnd) {
    ask(amend(2, 1, 20));
    says("17=a|150=F|39=2|32=10|31=100|14=10|151=0");
    says("11=@1-1|150=5|39=1|14=10|151=10");
    EXPECT_TRUE(is_stopped());
    says("11=@1-1|17=b|150=F|39=1|32=3|31=100|14=13|151=7");
    says("11=@1-2|150=4|39=4|14=13");
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x10", "amended 2 x20", "fill 2 x3", "cancelled 2 x7"}));
    EXPECT_FALSE(is_stopped());
}

TEST_F(VenueNames, AStatusRejectsTheAmendOfAFilledOrderIfNoAnswerDoes) {
    amend_price();
    says("17=a|150=F|39=2|32=10|31=100|14=10|151=0|44=100");
    step(1s);
    says("11=@1-1|150=I|39=2|14=10|151=0|44=100");
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x10", "amend_rejected 2 x10"}));
    new_requests();
    step(5s);
    EXPECT_EQ(new_requests(), Lines{});
}

}  // namespace
}  // namespace headroom::broker
