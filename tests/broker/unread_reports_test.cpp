// What may carry a trade is booked exactly, or held.
#include "broker/matrices_fixture.h"
#include "broker/orphans.h"
#include "fix_venue/listed_ids.h"
#include "fix_venue/order_list.h"
#include "fix_venue/requests.h"

namespace headroom::broker {
namespace {

using Unread = Matrices;

TEST_F(Unread, AMessageOfAnUnknownTypeStopsItsAccountOrElseAll) {
    says("17=a|150=F|39=1|32=4|31=100|14=4|151=6");
    for (const bool is_copy : {false, true}) {
        is_copy_ = is_copy;
        says("35=B|148=news");
        EXPECT_FALSE(is_stopped());
        says(fmt::format("35=UCC|34={}|17=a|32=4|31=100", 7 + is_copy));
        expect_held("unknown type");
        says("35=n|1=|213=wrapped");
        EXPECT_THAT(command(VenueAction::list).held, ElementsAre(HasSubstr("stops every account")));
        EXPECT_EQ(command(VenueAction::dismiss_account, "").count, 1);
    }
}

TEST_F(Unread, AnOutsideOrderThatEndsWithMoreFilledThanHasComeIsHeld) {
    is_copy_ = true;
    says("11=|37=W|150=F|39=1|32=3|31=100|14=3|151=9");
    says("11=|37=W|150=4|39=4|32=3|31=100|14=3");
    EXPECT_FALSE(is_stopped());
    says("11=|37=OLD|150=4|39=4|59=1|14=5|425=0");
    says("11=|37=RENAMED|150=5|39=1|32=3|14=3|151=9");
    EXPECT_FALSE(is_stopped());
    says("11=|37=X|150=4|39=4|59=3|14=5");
    EXPECT_TRUE(is_stopped());
    says("11=|37=X|150=F|39=1|32=5|31=100|14=5|151=7");
    EXPECT_FALSE(is_stopped());
    says("11=|37=Y|150=4|39=4|32=9|31=100|14=9");
    expect_held("filled more than");
    EXPECT_EQ(position(), 8);
}

TEST_F(Unread, SoIsATradeInsideAnyOtherReportOfItUnlessThatRepeatsTheLast) {
    is_copy_ = true;
    int orders = 0;
    for (const std::string kind :
         {"150=0|39=2", "150=0|39=1|151=2", "150=0|39=2|32=|31=", "150=5|39=1|151=2|41=b",
          "150=D|39=2", "150=B|39=B", "150=8|39=8", "150=6|39=6|151=2", "150=E|39=E|151=2",
          "150=4|39=4|14=", "150=F|39=2|32=0"}) {
        SCOPED_TRACE(kind);
        // More than all earlier trades, which a renamed order could otherwise have made.
        const std::string terms = fmt::format("|11=c|31=100|32={0}|14={0}|37=", 1 << ++orders);
        says(fmt::format("{}{}lacks{}", kind, terms, orders));
        expect_held("filled more than");
        says(fmt::format("150=F|39=1|151=2{}has{}", terms, orders));
        says(fmt::format("{}{}has{}", kind, terms, orders));
        EXPECT_FALSE(is_stopped());
    }
}

TEST_F(Unread, LotsThatAreCancelledOrStoppedAreNoTradeNorIsARenamedOrdersLast) {
    is_copy_ = true;
    says("11=c|37=W|150=4|39=4|32=5|31=100|14=0");
    says("11=c|37=X|150=7|39=7|32=5|31=100|14=5|151=5");
    says("11=c|37=Y|150=F|39=1|32=5|31=100|14=5|151=5");
    says("11=d|37=RENAMED|150=5|39=1|32=5|31=100|14=5|151=9");
    says("11=d|37=RENAMED|150=6|39=6|32=5|31=100|14=5|151=9");
    EXPECT_FALSE(is_stopped());
    EXPECT_EQ(position(), 5);
}

TEST_F(Unread, NorIsThatOfOurOwnOrderWhoseNewOrderIdTheDropCopyHasFirst) {
    says("150=F|39=1|32=4|31=100|14=4|151=6");
    ask(amend(2, 1, 12));
    is_copy_ = true;
    says("11=|37=RENAMED|150=5|39=1|32=4|31=100|14=4|151=8");
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Unread, SoIsOneThatHasNoLastQuantity) {
    is_copy_ = true;
    for (const std::string end :
         {"37=W|150=4|39=4", "37=X|150=C|39=C|59=0", "37=Y|150=3|39=3",
          "37=Z|150=4|39=4|59=1|425=2", "37=GTC|150=4|39=4|59=1", "37=GTD|150=C|39=C|59=6"}) {
        SCOPED_TRACE(end);
        says(end + "|11=|14=5");
        expect_held("filled more than");
    }
}

TEST_F(Unread, ALastingOneMayHaveFilledOnAnEarlierDayOrBeforeItsAccountCame) {
    ASSERT_TRUE(
        reference_.add(Account{.name = "B", .desk = "desk", .positions = {{.quantity = 700}}}));
    listed_ = reference_;
    exchange_ = make_broker(*this, settings_, self, reference_, *this);
    rows_owner_ = nullptr;
    drops_[0].clear();
    link(StateChanged{State::up});
    const Extent before = listed_.extent();
    ASSERT_TRUE(listed_.add(Account{"C", "desk"}));
    link(Learned{listed_.since(before)});
    is_copy_ = true;
    says("11=|37=W|150=F|39=1|32=3|31=100|14=3|151=9|59=1");
    open_day("2027-01-22");
    says("11=|37=W|150=3|39=3|59=1|14=3");
    says("11=c|41=b|37=CANCEL|150=4|39=4|59=1|14=3");
    says("11=|37=X|1=B|54=2|150=4|39=4|59=1|14=300");
    says("11=|37=Y|1=C|150=4|39=4|59=1|14=300");
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Unread, OnlyWhatUndoesAHeldBustsTradeCountsAsItsReversal) {
    outside("32=5|17=a");
    says("11=|37=W|150=H|19=a|32=2|31=100");
    const std::vector<HeldReversal> held = command(VenueAction::list).reversals;
    ASSERT_EQ(held.size(), 1);
    EXPECT_TRUE(held[0].fits({}, {}, -2));
    EXPECT_FALSE(held[0].fits({}, {}, 2));
    EXPECT_FALSE(held[0].fits({}, {}, -6));
    EXPECT_FALSE(held[0].fits({}, InstrumentId{1}, -2));
    EXPECT_FALSE(held[0].fits(AccountId{1}, {}, -2));
}

TEST_F(Unread, OutsideTradesWithNoAccountStopThemAllUntilTheLastIsDismissed) {
    is_copy_ = true;
    outside("17=a|32=5|14=5|1=");
    outside("17=b|32=5|14=5|1=");
    step(1200ms);
    EXPECT_TRUE(is_stopped());
    run_for(1200ms);
    EXPECT_EQ(command(VenueAction::dismiss, "1").count, 1);
    EXPECT_EQ(std::ranges::count(drops_[0], DropKind::cleared, &DropEvent::kind), 0);
    EXPECT_EQ(command(VenueAction::dismiss, "2").count, 1);
    EXPECT_FALSE(is_stopped());
}

TEST_F(Unread, ButOurOwnFillWithNoNameThatIsAheadOfItsAnswerStopsNone) {
    ask(order(2, 10));
    const std::string fill = "37=U|17=a|150=F|39=2|32=10|31=100|14=10|1=";
    is_copy_ = true;
    says("11=|" + fill);
    step(500ms);
    is_copy_ = false;
    says("11=@2|" + fill);
    step(2s);
    EXPECT_EQ(position(), 10);
    EXPECT_EQ(std::ranges::count(drops_[0], DropKind::doubted, &DropEvent::kind), 0);
}

TEST_F(Unread, AnOrderThatWasCancelledWithAnAmendsTotalFilledHasNotTakenIt) {
    ask(amend(2, 1, 8));
    says("150=F|39=1|32=8|31=100|14=8|151=2|38=10");
    says("150=I|39=4|14=8|151=0|38=10");
    EXPECT_THAT(new_reports(), testing::Not(Contains(testing::StartsWith("amended"))));
    EXPECT_TRUE(is_at_rest());
}

TEST_F(Unread, NorHasOneThatTheVenueHadRestatedToThatTotal) {
    says("150=D|39=0|14=0|151=8|38=8|44=100");
    ask(amend(2, 1, 8));
    says("150=F|39=2|32=8|31=100|14=8|151=0|38=8|44=100");
    says("35=9|11=@1-1|41=@1|434=2|39=2");
    EXPECT_THAT(new_reports(), testing::UnorderedElementsAre("fill 1 x8", "cancelled 1 x2",
                                                             "amend_rejected 2 x8"));
    EXPECT_TRUE(is_at_rest());
}

TEST_F(Unread, AnOutsideOrderKeepsItsCountThroughANewOrderIdAndABust) {
    is_copy_ = true;
    says("11=|37=W|150=F|39=1|32=3|31=100|14=3|151=9");
    says("11=|37=X|150=5|39=1|14=3|151=9");
    says("11=|37=X|150=4|39=4|14=3");
    says("11=c|41=b|37=CANCEL|150=4|39=4|14=3");
    says("11=|37=Y|150=F|39=1|32=3|31=100|14=3|151=9|17=a");
    says("11=|37=Y|150=F|39=1|32=4|31=100|14=7|151=5");
    says("11=|37=Y|150=H|39=1|14=4|151=5|19=a");
    says("11=|37=Y|150=3|39=3|14=4");
    EXPECT_EQ(alerts_, 0);
    EXPECT_EQ(position(), 7);
}

TEST_F(Unread, ASummaryWaitsForEachLegOfEachPart) {
    list({"T", "all", {.scan_range = 0.1, .opening_price = price_near(100)}});
    for (const std::string count : {"14=5|32=5", "14=10|32=5"}) {
        outside(count + "|442=3|167=MLEG|555=2");
        outside(count + "|442=2");
        EXPECT_TRUE(is_stopped());
        outside(count + "|442=2|55=T|54=2");
        EXPECT_FALSE(is_stopped());
    }
}

TEST_F(Unread, ABookedSpreadMayHaveOneLegCorrectedAndBeListedTheNextDay) {
    list({"T", "all", {.scan_range = 0.1, .opening_price = price_near(100)}});
    for (const std::string part : {"17=a|442=2", "442=2|55=T", "17=s|442=3"})
        outside(part + "|32=5");
    for (const std::string part : {"19=a|442=2", "19=s|442=3"})
        outside(part + "|150=G|32=5|31=101");
    open_day("2027-01-22");
    outside("35=AE|568=q|17=s|442=3|32=5");
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Unread, AListedBustIsHeldOnlyIfItsTradeStillStands) {
    outside("17=a|32=5");
    outside("17=b|19=a|150=H");
    outside("17=c|32=5");
    outside("17=d|19=c|150=G|32=4");
    for (const std::string line : {"17=a|487=1|32=5", "17=b|487=1|32=5", "17=c|487=2|32=4"})
        outside("35=AE|568=q|" + line);
    EXPECT_FALSE(is_stopped());
    outside("35=AE|568=q|17=c|487=1|32=4");
    expect_held("TradeCaptureReport");
}

TEST_F(Unread, ACorrectionIsHeldIfAnOperatorMayHaveBookedAnEarlierOne) {
    outside("17=a|32=5");
    outside("17=b|32=5");
    outside("17=c|32=5");
    outside("35=AE|568=q|19=a|487=2|32=4");
    expect_held("TradeCaptureReport");
    outside("19=a|150=G|32=1");
    expect_held("was dismissed");
    link(Reported{{.news = News::missed, .trade = "gap"}});
    command(VenueAction::dismiss_account, "");
    outside("19=b|150=G|32=1");
    expect_held("a gap that was dismissed");
    outside("19=c|150=H|32=5");
    EXPECT_EQ(position(), 10);
}

TEST_F(Unread, ACorrectionThatTheDropCopySkippedDoesNotReplaceALaterOne) {
    says("17=a|150=F|39=2|32=10|31=100|14=10");
    is_copy_ = true;
    says("17=d|19=a|150=G|39=2|32=1|31=100|14=1|60=20270121-10:00:01");
    is_copy_ = false;
    says("17=b|19=a|150=G|39=2|32=5|31=100|14=5|60=20270121-10:00:00");
    EXPECT_EQ(position(), 1);
    says("17=c|19=a|150=G|39=2|32=3|31=100|14=3|60=20270121-10:00:01");
    says("17=d|19=a|150=G|39=2|32=1|31=100|14=1|60=20270121-10:00:01");
    EXPECT_EQ(position(), 1);
}

TEST_F(Unread, AStockIsNotTheFutureThatHasItsSymbol) {
    list({"CL",
          "all",
          {.kind = InstrumentKind::future, .scan_range = 0.1, .opening_price = price_near(100)}});
    for (const std::string kind : {"167=CS", "461=ESVUFR"}) {
        outside(kind + "|55=CL|32=5");
        expect_held("not imported");
    }
}

TEST_F(Unread, ATradeIsLeftOnlyToASiblingThatCanBookIt) {
    settings_.topology.exchanges = 2;
    step();
    list({"T", "all", {.exchange_number = 2, .scan_range = 0.1, .opening_price = price_near(100)}});
    link(Siblings{0b10, adapter::DropCopy::shared});
    outside("442=3|167=MLEG|32=5");
    for (int leg = 0; leg < 2; ++leg) outside("442=2|55=T|32=5");
    EXPECT_FALSE(is_stopped());
    EXPECT_EQ(position(2), 0);
    link(Siblings{0, adapter::DropCopy::shared, /*lacks_retired=*/true});
    link(Siblings{0b10, adapter::DropCopy::shared});  // As after a restart.
    outside("55=T|32=7");
    EXPECT_EQ(position(2), 7);
}

class LeftToASibling : public Matrices {
protected:
    LeftToASibling() {
        settings_.topology.exchanges = 2;
        step();
        list({"T",
              "all",
              {.exchange_number = 2, .scan_range = 0.1, .opening_price = price_near(100)}});
        link(Siblings{0b10, adapter::DropCopy::shared});
        outside("17=a|55=T|32=5");
    }
    void retire_after_work_for(Duration time) {
        run_for(time);
        dynamic_cast<Broker&>(*exchange_).on_sibling_at_work(1, now_);
        step();
        link(Siblings{0, adapter::DropCopy::shared, /*lacks_retired=*/true});
    }
};

TEST_F(LeftToASibling, ATradeIsHeldIfThatIsRetiredBeforeItCanHaveReadIt) {
    retire_after_work_for(1s);
    expect_held("for 5 lots at 100, was left to an exchange that is now retired");
    link(Siblings{0b10, adapter::DropCopy::shared});
    EXPECT_FALSE(is_stopped());
}

TEST_F(LeftToASibling, OneThatItHasReadIsNeitherHeldNorBookedFromARepeat) {
    retire_after_work_for(2s);
    outside("17=a|55=T|32=5");
    outside("35=AE|568=q|17=a|55=T|32=5");
    EXPECT_EQ(position(2), 0);
    EXPECT_EQ(alerts_, 0);
}

class BackInStep : public Matrices {
protected:
    BackInStep() { link(StateChanged{State::cancels_only}); }
    bool takes_orders_after(Duration time) {
        run_for(time);
        return dynamic_cast<Broker&>(*exchange_).lets_orders_resume(now_);
    }
};

TEST_F(BackInStep, OrdersWaitUntilEachGatewayKnowsOfAStopThatTheGapHasBrought) {
    tell(self, Reported{{.news = News::unreadable, .trade = "lost", .account = "A"}});
    tell(self, StateChanged{State::up});
    EXPECT_FALSE(takes_orders_after(settings_.lease_term + 1ms));
    tell(venue::ledger, DropConfirm{0, 1, drops_[0].size()});
    EXPECT_FALSE(takes_orders_after(settings_.lease_term - 1ms));
    EXPECT_TRUE(takes_orders_after(1ms));
}

TEST_F(BackInStep, AShardThatIsDownHoldsUpTheOthersForTwoLeaseTerms) {
    tell(self, Reported{{.news = News::unreadable, .trade = "lost", .account = "A"}});
    tell(self, StateChanged{State::up});
    EXPECT_FALSE(takes_orders_after(2 * settings_.lease_term - 10ms));
    EXPECT_TRUE(takes_orders_after(20ms));
    // That shard may still serve the gateways, which then approve for the stopped account.
    ask(order(2, 5));
    EXPECT_EQ(new_reports(), Lines{"rejected 2 x5"});
    EXPECT_EQ(new_requests(), Lines{});
}

TEST_F(BackInStep, AnOlderStopHoldsUpNothing) {
    link(Reported{{.news = News::unreadable, .trade = "lost", .account = "A"}});
    run_for(2s);
    tell(self, StateChanged{State::up});
    EXPECT_TRUE(takes_orders_after(0s));
}

TEST_F(Unread, AListedFillThatAnOperatorHasSettledWithItsOrderIsNotHeldAgain) {
    says("150=4|39=4|14=4");
    step(2s);
    EXPECT_EQ(command(VenueAction::end_order, books_ + "1").count, 1);
    says("35=AE|568=q|32=4|31=100");
    EXPECT_FALSE(is_stopped());
}

TEST_F(Unread, AnOrderIdThatIsGivenAgainTellsTheFormerClientNothing) {
    wall_s_ = seconds_at("20270121-10:00:00");
    says("150=4|39=4");
    new_reports();
    is_copy_ = true;
    says("11=|150=F|39=2|32=4|31=100|14=4|60=20270121-10:00:03");
    EXPECT_EQ(new_reports(), Lines{});
    says("11=|150=F|39=4|32=1|31=100|14=1|60=20270121-10:00:00");
    EXPECT_EQ(new_reports(), Lines{"fill 1 x1"});
    EXPECT_EQ(position(), 5);
}

TEST_F(Unread, ATradeThatComesJustBeforeTheWordOfALoadIsHeld) {
    says("150=4|39=4");
    find_rest();
    outside("32=5|60=20270121-09:00:00");
    state({}, true, "2027-01-22");
    EXPECT_EQ(position(), 0);
    expect_held("may have it already");
}

TEST_F(Unread, AListedTradeFromBeforeBothTheLoadAndTheGapIsInTheStatement) {
    says("150=4|39=4");
    load();
    for (const char* time : {"20270121-09:00:00", "20270121-11:00:00"}) {
        link(Reported{{.news = News::unreadable,
                       .trade = time,
                       .account = "A",
                       .time_s = seconds_at(time),
                       .may_be_repeat = true,
                       .is_listed = true}});
    }
    expect_held("11:00:00");
}

TEST_F(Unread, ALoadsCutoffIsOnTheVenuesClock) {
    says("150=4|39=4");
    load();
    for (const char* time : {"20270121-10:00:59", "20270121-10:01:01"}) {
        link(Reported{{.quantity = 5,
                       .price = price_near(100),
                       .trade = time,
                       .account = "A",
                       .security = {"S"},
                       .time_s = seconds_at(time),
                       .clock_lead_s = 60}});
    }
    EXPECT_EQ(position(), 5);
    expect_held("10:00:59");
}

TEST_F(Unread, EachIdOfATradeMustAgreeWithItsListing) {
    const frontend::Listings listings{.by_symbol = {{"S", {.cusip = "C1", .isin = "US1"}}}};
    const auto news_with = [&](std::vector<fix::Field> fields) {
        Event trade{.security = {"S"}};
        fix_venue::check_listed_ids({std::move(fields)}, listings, trade);
        return trade.news;
    };
    EXPECT_EQ(news_with({{22, "4"}, {48, "US1"}, {455, "R"}, {456, "5"}}), News::fill);
    EXPECT_EQ(news_with({{22, "4"}, {48, "US2"}}), News::unreadable);
    EXPECT_EQ(news_with({{22, "4"}, {48, "US1"}, {455, "C2"}, {456, "1"}}), News::unreadable);
}

TEST(Suffix, IsPartOfAnOptionsRoot) {
    const fix::Incoming call{
        {{35, "8"}, {150, "F"}, {55, "S"}, {65, "B"}, {201, "1"}, {202, "90"}, {541, "20270319"}}};
    EXPECT_EQ(fix_venue::events_in(call).at(0).security.underlying, "S.B");
}

TEST(Orphan, ItsCancelHasTheVenuesOwnTerms) {
    const fix::Incoming listed{{{35, "8"},
                                {150, "I"},
                                {39, "0"},
                                {54, "5"},
                                {55, "ES"},
                                {167, "FUT"},
                                {200, "202703"},
                                {541, "20270319"}}};
    const auto cancel = cancel_of(fix_venue::events_in(listed).at(0), "C");
    const fix::Incoming sent{fix_venue::message_for(cancel, {}, 0).fields};
    for (const int tag : {54, 55, 167, 200}) EXPECT_EQ(sent.field(tag), listed.field(tag));
}

TEST(OrderList, IsPartialWhileTheVenueSaysThatThereIsMore) {
    fix_venue::OrderList list;
    list.on_message({{{584, "1"}, {911, "2"}}});
    EXPECT_TRUE(list.is_partial());
    list.on_message({{{584, "1"}, {911, "2"}}});
    EXPECT_FALSE(list.is_partial());
    list.on_message({{{584, "1"}, {912, "N"}}});
    EXPECT_TRUE(list.is_partial());
}

}  // namespace
}  // namespace headroom::broker
