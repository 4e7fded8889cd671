// FIX 4.4's order state matrices and their kin, from a venue's words to the drop copy.
#include "broker/matrices_fixture.h"
#include "broker/tickets.h"
#include "broker/trades.h"

namespace headroom::broker {
namespace {

TEST_F(Matrices, OlderBustsCorrectionsAndStatusesAreNoFills) {
    says("17=a|20=0|150=2|39=2|32=10|31=100|14=10");
    says("17=0|20=3|150=2|39=2|32=10|31=100|14=10");
    says("17=b|19=a|20=2|150=2|39=2|32=10|31=99|14=10");
    EXPECT_EQ(position(), 10);
    says("17=c|19=b|20=1|150=2|39=4|32=10|31=99|14=0");
    step(5s);
    EXPECT_EQ(position(), 0);
    EXPECT_EQ(new_reports(),
              (Lines{"fill 1 x10", "busted 1 x10", "corrected 1 x10", "busted 1 x10"}));
    EXPECT_TRUE(is_at_rest());
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Matrices, ACorrectionUpwardsUsesUpTheOrder) {
    says("17=a|150=F|39=1|32=4|31=100|14=4|151=6");
    says("17=b|19=a|150=G|39=1|32=6|31=100|14=6|151=4");
    says("150=F|39=2|32=4|31=100|14=10");
    EXPECT_EQ(new_reports(),
              (Lines{"fill 1 x4", "busted 1 x4", "fill 1 x2", "corrected 1 x4", "fill 1 x4"}));
    EXPECT_EQ(new_drops(),
              (Lines{"fill 1 x4", "fill 0 x4", "fill 1 x2", "fill 0 x4", "fill 1 x4"}));
    EXPECT_EQ(position(), 10);
    EXPECT_TRUE(is_at_rest());
}

TEST_F(Matrices, ACancelledOrderHasABustAndANewFill) {
    says("17=a|150=F|39=1|32=4|31=100|14=4|151=6");
    says("150=4|39=4|14=4");
    says("19=a|150=H|39=4|14=0|37=OTHER");
    says("150=F|39=4|32=3|31=100|14=3");
    step(5s);
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x4", "cancelled 1 x6", "busted 1 x4", "fill 1 x3"}));
    EXPECT_EQ(position(), 3);
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Matrices, ABustThatReopensAnOrderCancelsIt) {
    says("17=a|150=F|39=2|32=10|31=100|14=10");
    says("19=a|150=H|39=0|14=0|151=10");
    EXPECT_EQ(new_requests(), Lines{"cancel 1-1 1"});
    EXPECT_TRUE(is_stopped());
    says("11=@1-1|150=4|39=4|14=0");
    EXPECT_FALSE(is_stopped());
    EXPECT_TRUE(is_at_rest());
}

TEST_F(Matrices, WhatLeavesTwoReadingsIsHeld) {
    says("17=a|150=F|39=1|32=4|31=100|14=4|151=6");
    for (const auto& [fields, cause] : std::vector<std::pair<std::string, std::string>>{
             {"17=a|150=F|32=5|31=100", "name of an earlier trade"},
             {"150=F|32=4|31=100|14=4", "may be a repeat"},
             {"150=F|32=1|31=100|54=2", "its side"},
             {"150=F|32=1|31=100|55=S C90", "booked in \"S\""},
             {"150=F|32=1.5|31=100", "whole quantity"},
             {"150=F|32=-1|31=100", "whole quantity"},
             {"150=F|32=1", "LastPx"},
             {"150=K|32=1|31=100", "its type"},
             {"150=H|19=a|32=1|31=100", "has 4 lots"},
             {"150=H|19=z|32=4|31=100", "is not known"},
             {"35=AE|32=1|31=100", "TradeCaptureReport"},
             {"35=AE|17=a|487=1|571=x|32=4|31=100", "TradeCaptureReport"}}) {
        SCOPED_TRACE(fields);
        const std::string report = fmt::format("{}|17=R{}", fields, reports_given_);
        for (int copy = 0; copy < 2; ++copy) says(report);
        expect_held(cause);
        says(report);
        EXPECT_FALSE(is_stopped());
    }
    says("35=AE|17=a|32=4|31=100");
    EXPECT_FALSE(is_stopped());
    EXPECT_EQ(position(), 4);
}

TEST_F(Matrices, AStoppedAccountsOrdersAreRejectedUntilABetterCopyComes) {
    says("17=a|150=F|32=4");
    ask(order(2, 10));
    says("17=a|150=F|39=1|32=4|31=100|14=4|151=6");
    EXPECT_FALSE(is_stopped());
    EXPECT_EQ(new_reports(), (Lines{"rejected 2 x10", "fill 1 x4"}));
}

TEST_F(Matrices, ASpreadIsBookedByItsLegsWhicheverComesFirst) {
    outside("17=s|442=3|167=MLEG|32=5");
    EXPECT_TRUE(is_stopped());
    outside("17=s|442=2|55=S C90|32=5|31=12");
    outside("17=s|442=2|54=2|32=50");
    outside("17=t|442=3|32=5");
    EXPECT_FALSE(is_stopped());
    EXPECT_EQ(std::pair(position(0), position(1)), (std::pair<Quantity, Quantity>(-50, 5)));
    outside("17=u|19=s|150=H|442=2|55=S C90");
    EXPECT_EQ(std::pair(position(0), position(1)), (std::pair<Quantity, Quantity>(-50, 0)));
}

TEST_F(Matrices, NamesMayComeAgainOnAnotherDay) {
    for (const char* day : {"75=20270114", "75=20270114", "75=20270115", "75=20270114"}) {
        outside(std::string("17=a|32=1|") + day);
    }
    EXPECT_EQ(position(), 2);
    for (const char* day : {"18", "18", "19"})
        outside(fmt::format("17=b|32=10|60=202701{}-15:00:00", day));
    EXPECT_EQ(position(), 22);
    outside("19=a|150=H|75=20270120");
    expect_held("several trades");
    outside("19=a|150=H|75=20270115");
    EXPECT_EQ(position(), 21);

    outside("17=c|32=100");
    open_day("2027-01-21");
    outside("17=c|32=100");
    expect_held("name of an earlier trade");
    outside("17=c|32=200");
    ask(order(2, 1));
    says("11=@2|37=W|17=a|150=F|39=2|32=1|31=100|14=1");
    EXPECT_EQ(position(), 322);
}

TEST_F(Matrices, ABustOfSharesThatHaveSinceSplitIsHeld) {
    outside("17=a|32=10");
    Contract split = listed_.contract(InstrumentId{0});
    split.opening_price = price_near(50);
    open_day("2027-01-21", {{InstrumentId{0}, 1, split}});
    outside("19=a|150=H");
    expect_held("split");
}

TEST_F(Matrices, AFillOfAnOrderThatEndedBeforeASplitIsHeld) {
    says("150=4|39=4|14=0|151=0");
    open_day("2027-01-20");
    says("17=a|150=F|39=1|32=1|31=100|14=1");
    EXPECT_EQ(position(), 1);
    Contract split = listed_.contract(InstrumentId{0});
    split.opening_price = price_near(50);
    open_day("2027-01-21", {{InstrumentId{0}, 2, split}});
    says("17=b|150=F|39=1|32=4|31=100|14=5");
    EXPECT_EQ(position(), 1);
    expect_held("split");

    ask(order(2, 3));
    says("11=@2|37=W|17=c|150=F|39=2|32=3|31=50|14=3");
    EXPECT_EQ(position(), 4);
}

TEST_F(Matrices, AHeldTradeIsNotBookedInTheSharesOfALaterSplit) {
    outside("1=B|32=10");
    Contract split = listed_.contract(InstrumentId{0});
    split.opening_price = price_near(50);
    open_day("2027-01-21", {{InstrumentId{0}, 1, split}});
    const Extent before = listed_.extent();
    ASSERT_TRUE(listed_.add(Account{"B", "desk"}));
    link(Learned{listed_.since(before)});
    EXPECT_EQ(position(), 0);
    EXPECT_THAT(command(VenueAction::list).held, ElementsAre(HasSubstr("split")));
}

TEST_F(Matrices, ASessionThatLagsBehindABustRaisesNoDoubt) {
    for (int session = 0; session < 2; ++session) {
        says("17=a|150=F|39=1|32=4|31=100|14=4|151=6");
        says("17=b|19=a|150=H|39=0|14=0|151=6");
    }
    step(5s);
    EXPECT_EQ(new_drops(), (Lines{"fill 1 x4", "fill 0 x4"}));
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Matrices, AReportFindsItsOrderWithoutItsClOrdId) {
    says("11=|17=a|150=F|32=4|31=100");
    says("17=a|150=F|39=1|32=4|31=100|14=4|151=6");
    says("11=theirs|41=@1|37=NONE|150=4|39=4|14=4");
    // Before the venue has named the order, a copy passes for a trade from outside.
    ask(order(2, 10));
    says("11=|37=U|17=b|150=F|32=10|31=100");
    says("11=@2|37=U|17=b|150=F|39=2|32=10|31=100|14=10");
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x4", "cancelled 1 x6", "fill 2 x10"}));
    EXPECT_EQ(position(), 14);
    EXPECT_TRUE(is_at_rest());
}

TEST_F(Matrices, ARestatementBeyondItsChargeIsCancelled) {
    says("150=D|39=0|38=8|151=8|44=99");
    EXPECT_EQ(new_requests(), Lines{});
    says("150=D|39=0|38=20|151=20|44=50");
    says("150=F|39=1|32=10|31=50|14=10|151=10");
    EXPECT_THAT(new_requests(), Contains("cancel 1-1 1"));
    EXPECT_TRUE(is_stopped());
    says("11=@1-1|150=4|39=4|14=10");
    EXPECT_TRUE(is_at_rest());
    ask(order(2, 10));
    says("11=@2|150=0|39=0|151=10|44=100.01");
    EXPECT_THAT(new_requests(), Contains("cancel 2-1 2"));
}

TEST_F(Matrices, AnOrderThatComesBackAfterItsEndIsCancelled) {
    says("150=3|39=3");
    says("150=D|378=1|39=0|151=10");
    EXPECT_EQ(new_reports(), Lines{"cancelled 1 x10"});
    EXPECT_EQ(new_requests(), Lines{"cancel 1-1 1"});
}

TEST_F(Matrices, PendingStoppedSuspendedAndRepeatedOrdersStayCharged) {
    for (const char* fields : {"150=6|39=6", "150=E|39=E", "150=7|39=7|32=10|31=100", "150=9|39=9",
                               "150=8|39=0|103=6", "35=9|41=@1|434=1|102=2|39=0"}) {
        says(std::string(fields) + "|151=10");
    }
    EXPECT_EQ(new_reports(), Lines{});
    EXPECT_EQ(new_drops(), Lines{});
    says("150=B|39=B");
    EXPECT_EQ(new_reports(), Lines{"cancelled 1 x10"});
}

TEST_F(Matrices, EveryKindOfRejectEndsWhatItRefuses) {
    ask(amend(2, 1, 20));
    says("35=j|372=G|379=@1-1|380=0");
    ask(order(3, 10));
    says("35=3|45=7", {7, 'D', books_ + "2"});
    says("35=3|45=8|372=H", {8, 'H', books_ + "1"});
    ask(cancel(1));
    says("35=9|11=@1-2|41=@1|434=1|102=1|39=8");
    EXPECT_EQ(new_reports(), (Lines{"amend_rejected 2 x20", "rejected 3 x10"}));
    says("35=9|11=@1-3|41=@1|434=1|102=1|39=8");
    EXPECT_EQ(new_reports(), Lines{"cancelled 1 x10"});
}

TEST_F(Matrices, MissingFillsStopTheAccountUntilTheyComeOrAnOperatorEndsTheOrder) {
    EXPECT_NE(command(VenueAction::end_order, books_ + "1").error, "");
    says("150=F|39=1|32=1|31=100|14=3|151=7");
    step(1100ms);
    EXPECT_TRUE(is_stopped());
    says("150=F|39=1|32=2|31=100|14=2|151=8");
    EXPECT_FALSE(is_stopped());
    says("150=4|39=4|14=5");
    step(1100ms);
    EXPECT_TRUE(is_stopped());
    EXPECT_THAT(command(VenueAction::list).orders, ElementsAre(HasSubstr("with 3 booked")));
    EXPECT_EQ(command(VenueAction::end_order, books_ + "1").error, "");
    says("11=@1-1|150=4|39=4|14=5");
    step(5s);
    EXPECT_FALSE(is_stopped());
    EXPECT_TRUE(is_at_rest());
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x1", "fill 1 x2", "cancelled 1 x7"}));
}

TEST_F(Matrices, AfterABackupWhatTheBooksLackIsCancelledAndNoIdComesAgain) {
    const std::string backed_up = books_;
    link(Restarted{});
    step(1100ms);
    EXPECT_EQ(new_requests(), Lines{"status 1"});
    ask(order(2, 10));
    EXPECT_NE(books_, backed_up);
    books_ = backed_up;
    says("11=@2|37=U|150=0|39=0|151=1000");
    says("11=@1-3|150=5|39=0|151=500");
    EXPECT_EQ(new_requests(), (Lines{"order 2", "cancel 2-1 2", "cancel 1-4 1-3"}));
    says("11=@1-4|150=4|39=4");
    EXPECT_TRUE(is_stopped());
    says("11=@2|37=U|150=F|39=1|32=3|31=100|14=3|151=997");
    says("11=@2-1|37=U|150=4|39=4|14=3");
    EXPECT_FALSE(is_stopped());
    EXPECT_EQ(new_reports(), Lines{"cancelled 1 x10"});
    EXPECT_EQ(position(), 3);
}

// What a venue says of an order for 10, until it is cancelled or filled. Gives what stands.
Quantity tell_story(std::mt19937& random, Lines& reports) {
    std::vector<std::pair<std::size_t, Quantity>>
        trades;  // Each one's latest ExecID, and its lots.
    Quantity filled = 0;
    Quantity left = 10;
    const auto say = [&](const std::string& fields) {
        const int status = left == 0 ? (filled == 10 ? 2 : 4) : (filled == 0 ? 0 : 1);
        reports.push_back(fmt::format("{}|17={}|39={}|14={}|151={}|31=100", fields, reports.size(),
                                      status, filled, left));
    };
    say("150=0");
    for (int step = 0; step < 6; ++step) {
        const Quantity lots = static_cast<Quantity>(random() % 6);
        auto* old =
            trades.empty() || random() % 2 == 0 ? nullptr : &trades[random() % trades.size()];
        const Quantity more = lots - (old != nullptr ? old->second : 0);
        if (more > left || (old != nullptr ? old->second : lots) == 0) continue;
        filled += more;
        left -= std::max<Quantity>(more, 0);
        const std::pair trade{reports.size(), lots};
        if (old == nullptr) {
            trades.push_back(trade);
            say(fmt::format("150=F|32={}", lots));
        } else {
            say(fmt::format("150={}|19={}|32={}", lots == 0 ? 'H' : 'G',
                            std::exchange(*old, trade).first, lots));
        }
    }
    if (std::exchange(left, 0) != 0) say("150=4");
    return filled;
}

TEST_F(Matrices, TwoSessionsInAnyOrderGiveTheVenuesPosition) {
    says("150=4|39=4");
    std::mt19937 random(1);
    Quantity traded = 0;
    for (std::uint64_t number = 2; number < 200; ++number) {
        Lines reports;
        traded += tell_story(random, reports);
        ask(order(number, 10));
        const std::string own = fmt::format("11=@{0}|37=V{0}|", number);
        const std::string copied = (random() % 2 == 0 ? "11=|" : "") + own;
        for (std::array<std::size_t, 2> read{}; std::min(read[0], read[1]) < reports.size();) {
            is_copy_ = random() % 2 == 0;
            std::size_t& next = read.at(is_copy_ ? 1 : 0);
            if (next < reports.size()) says((is_copy_ ? copied : own) + reports[next++]);
        }
        step(2s);
        ASSERT_EQ(position(), traded) << fmt::format("{}", fmt::join(reports, "\n"));
        ASSERT_TRUE(is_at_rest() && !is_stopped())
            << fmt::format("{}\n{}", copied, fmt::join(reports, "\n"));
    }
    Quantity told = 0;
    for (const Report& report : reports_) {
        if (report.is_trade() && report.kind != Reminder::kind)
            told += report.kind == ReportKind::busted ? -report.quantity : report.quantity;
    }
    EXPECT_EQ(told, traded);
}

TEST_F(Matrices, AGatewayIsRemindedOfAnEndedOrderBeforeItsFill) {
    says("17=a|150=F|39=1|32=5|31=100|14=5|151=5");
    says("150=4|39=4|14=5|151=0");
    says("17=b|19=a|150=G|39=4|32=6|31=100|14=6|151=0");
    ASSERT_EQ(std::ranges::count(reports_, Reminder::kind, &Report::kind), 1);
    const auto reminder = std::ranges::find(reports_, Reminder::kind, &Report::kind);
    EXPECT_EQ(std::next(reminder)->kind, ReportKind::fill);
    EXPECT_EQ(std::next(reminder)->quantity, 1);
    EXPECT_EQ(Reminder::in(*reminder).token, reports_.front().token);
    EXPECT_EQ(Reminder::in(*reminder).account, drops_[0].back().account);
}

TEST_F(Matrices, AnAmendDoesNotBringBustedLotsBack) {
    says("17=a|150=F|39=1|32=8|31=100|14=8|151=2");
    says("19=a|150=H|39=0|14=0|151=2");
    ask(amend(2, 1, 10));
    EXPECT_EQ(last_quantity_, 2);
    says("11=@1-1|150=5|39=0|14=0|151=2");
    EXPECT_FALSE(is_stopped());
    says("11=@1-1|150=D|39=0|14=0|151=10");
    EXPECT_TRUE(is_stopped());
    EXPECT_EQ(new_requests(), (Lines{"amend 1-1 1", "cancel 1-2 1-1"}));
}

TEST_F(Matrices, AResentFillDoesNotEndAnOrderThatItsBustHasReopened) {
    link(StateChanged{State::down});
    for (const bool is_copy : {true, false}) {
        is_copy_ = is_copy;
        says("17=a|150=F|39=2|32=10|31=100|14=10|151=0");
        says("17=b|19=a|150=H|39=0|14=0|151=10");
    }
    EXPECT_TRUE(is_stopped());
    link(StateChanged{State::up});
    EXPECT_THAT(new_requests(), Contains("cancel 1-1 1"));
    says("11=@1-1|150=4|39=4|14=0");
    EXPECT_FALSE(is_stopped());
}

TEST_F(Matrices, ABustWithTheIdOfATradeIsNoRepeatOfIt) {
    says("17=a|150=F|39=1|32=4|31=100|14=4|151=6");
    says("17=b|150=F|39=2|32=6|31=100|14=10");
    for (int copy = 0; copy < 2; ++copy) says("17=b|19=b|150=H|39=4|14=4");
    EXPECT_EQ(position(), 4);
    says("17=b|19=a|150=H|39=4|14=0");
    expect_held("the name of an earlier trade");
}

TEST_F(Matrices, AnOutsideOrderWithANameLikeOursIsLeftAlone) {
    for (const std::string name : {"MANUAL-17", "TRADER-1", "BROKER-5"}) {
        says("11=" + name + "|37=U|150=I|39=0|151=500");
    }
    EXPECT_EQ(new_requests(), Lines{});
    EXPECT_FALSE(is_stopped());
}

TEST_F(Matrices, APriceOfZeroIsHeld) {
    says("17=a|150=F|39=1|32=4|31=0|14=4|151=6");
    EXPECT_EQ(position(), 0);
    says("17=a|150=F|39=1|32=4|31=100|14=4|151=6");
    EXPECT_EQ(position(), 4);
    says("17=b|19=a|150=G|39=1|32=4|31=0|14=4|151=6");
    expect_held("its price is not above zero");
    says("11=|37=W|150=F|39=2|32=5|31=-1");
    expect_held("its price is not above zero");
    EXPECT_EQ(position(), 4);
}

TEST_F(Matrices, WhatMayRepeatAForgottenTradeIsHeld) {
    Event trade{.quantity = 1,
                .price = price_near(100),
                .account = "A",
                .security = {"S"},
                .is_verbatim = true};
    constexpr Quantity count = Trades::remembered + 1;
    for (Quantity number = 0; number < count; ++number) {
        trade.trade = std::to_string(number);
        trade.time_s = 1000 + number;
        tell(self, Reported{trade});
    }
    trade.trade = "0";
    for (const std::int64_t time_s : {1000, 0}) {
        trade.time_s = time_s;
        trade.may_be_repeat = time_s == 0;
        tell(self, Reported{trade});
        EXPECT_EQ(position(), count);
    }
    trade.trade = "new";
    trade.time_s = 1000 + count;
    tell(self, Reported{trade});
    EXPECT_EQ(position(), count + 1);
}

// The call is instrument 1, whose orders go to exchange 1.
TEST_F(Matrices, ATradeInAnotherAdaptersInstrumentIsNotBookedTwice) {
    link(Siblings{0b10});
    const std::string theirs = "11=" + RequestName::draw_books(1);
    says(theirs + "-7|37=X|55=S C90|150=F|39=2|32=3|31=10");
    says(theirs + "-8|37=Y|55=S C90|150=I|39=0|151=3");
    EXPECT_FALSE(is_stopped());
    EXPECT_EQ(new_requests(), Lines{});
    outside("17=a|55=S C90|32=5");
    expect_held("exchange:1 trades its instrument");
    outside("17=a|55=S C90|32=5");
    link(Siblings{0b10, adapter::DropCopy::shared});
    outside("55=S C90|32=6");
    outside("32=2");
    EXPECT_FALSE(is_stopped());
    EXPECT_EQ(position(1), 0);
    EXPECT_EQ(position(0), 2);
    link(Siblings{0b10, adapter::DropCopy::own});
    outside("55=S C90|32=7|31=12");
    EXPECT_EQ(position(1), 7);
}

TEST_F(Matrices, OnlyTheFirstAdapterBooksATradeInASimulatedExchangesInstrument) {
    settings_.topology.exchanges = 4;
    const Event trade{.quantity = 3, .trade = "a", .account = "A", .security = {"S"}};
    for (const std::uint32_t index : {2, 3}) {
        const NodeId adapter{Role::exchange, index};
        exchange_ = make_broker(*this, settings_, adapter, reference_, *this);
        tell(adapter, Siblings{0b1100U & ~(1U << index), adapter::DropCopy::shared});
        tell(adapter, Reported{trade});
        EXPECT_EQ(position(), index == 2 ? 3 : 0);
    }
}

TEST_F(Matrices, AnAdapterThatMayHaveMissedASplitSendsNoOrderAndHoldsOptionsByStrike) {
    open_day("2027-03-01");
    const std::string call = "167=OPT|201=1|202=90|541=20270301|32=1|31=12";
    link(ReferenceHeard{.is_current = false});
    ask(order(2, 1));
    outside(call);
    EXPECT_EQ(new_requests(), Lines{"order 2"});
    EXPECT_EQ(position(1), 1);
    tell({Role::tool, 1}, RestQuery{});
    ask(order(3, 1));
    outside(call);
    EXPECT_EQ(new_reports(), Lines{"rejected 3 x1"});
    EXPECT_EQ(position(1), 1);
    link(ReferenceHeard{});
    EXPECT_EQ(position(1), 2);
    EXPECT_FALSE(is_stopped());
}

TEST_F(Matrices, HeldTradesAreBookedAFewAtATime) {
    constexpr int count = 2000;
    for (int trade = 0; trade < count; ++trade) {
        tell(self, Reported{{.quantity = 1,
                             .trade = std::to_string(trade),
                             .account = "A",
                             .security = {"NEW"}}});
    }
    ASSERT_TRUE(listed_.add({"NEW", "all", {.scan_range = 0.1}}));
    tell(self, Learned{listed_.since(reference_.extent())});
    run_for(0ms);
    EXPECT_THAT(position(2), testing::AllOf(testing::Gt(0), testing::Lt(count / 4)));
    step(), step(1s);
    EXPECT_EQ(position(2), count);
    EXPECT_FALSE(is_stopped());
}

TEST_F(Matrices, AGapInTheDropCopyStopsTradingUntilItIsDismissed) {
    const auto stopped = [&] {
        std::set<AccountId> accounts;
        for (const DropEvent& each : drops_[0]) {
            if (each.kind == DropKind::doubted) accounts.insert(each.account);
            if (each.kind == DropKind::cleared) accounts.erase(each.account);
        }
        return accounts.size();
    };
    for (int copy = 0; copy < 2; ++copy) link(Reported{{.news = News::missed, .cause = "a gap"}});
    ask(order(2, 10));
    EXPECT_EQ(new_requests(), Lines{});
    EXPECT_EQ(stopped(), 1);
    const Extent before = listed_.extent();
    for (const char* name : {"B", "C"}) ASSERT_TRUE(listed_.add(Account{name, "desk"}));
    link(Learned{listed_.since(before)});
    EXPECT_EQ(stopped(), 2);  // B is on the other shard.
    EXPECT_THAT(command(VenueAction::list).held, ElementsAre(HasSubstr("a gap")));
    EXPECT_EQ(alerts_, 1);
    ask(cancel(1));
    EXPECT_EQ(new_requests(), Lines{"cancel 1-1 1"});
    EXPECT_EQ(command(VenueAction::dismiss, "1").count, 1);
    EXPECT_EQ(stopped(), 0);
    ask(order(3, 10));
    EXPECT_EQ(new_requests(), Lines{"order 2"});
}

TEST_F(Matrices, AGapIsNotSettledByAFillThatMayHaveLaggedBehindIt) {
    link(Reported{{.news = News::missed, .quantity = 1, .time_s = 1'800'000'000}});
    says("150=I|39=1|14=3|151=7");
    step(2s);
    says("150=F|39=1|32=1|31=100|14=1|151=9");
    says("150=F|39=1|32=1|31=100|14=2|151=8|60=20270115-08:00:01");
    says("150=F|39=1|32=1|31=100|14=3|151=7|60=20270115-08:00:00");
    EXPECT_EQ(position(), 3);
    EXPECT_EQ(command(VenueAction::list).count, 1);
    says("150=4|39=4|14=3");
    find_rest();
    EXPECT_EQ(wire::decode<RestAnswer>(tool_got_).value().cause, "");
    EXPECT_TRUE(is_stopped());
}

TEST_F(Matrices, EachSideOfAListedTradeIsCompared) {
    outside("17=a|54=2|32=5");
    const std::string listed = "35=AE|568=q|17=a|32=5|31=100|55=S|552=2|";
    says(listed + "54=1|37=THEIRS|54=2|37=W|1=A|11=|54=|1=");
    EXPECT_FALSE(is_stopped());
    says(listed + "54=2|37=W|1=A|54=1|37=X|1=A|11=|54=|1=");
    expect_held("trade \"X/a\" of account \"A\", buy 5");
}

TEST_F(Matrices, WithNoBusinessDateAFutureHasNoExpiryToCompare) {
    list({"VXH27",
          "all",
          {.kind = InstrumentKind::future,
           .has_last_day = true,
           .scan_range = 0.1,
           .expiry_days = 70}});
    outside("55=VX|167=FUT|200=202703|541=20270317|32=3");
    EXPECT_EQ(position(raw(listed_.find_instrument("VXH27").value())), 0);
    expect_held("no expiry to compare");
}

TEST_F(Matrices, ADismissedFillOfARestingOrderCountsForIt) {
    rest_overnight();
    load();
    const std::string night = "11=@2|17=a|150=F|39=1|32=2|31=100|14=2|151=8|60=20270121-09:00:00";
    says(night);
    step(2s);
    expect_held("may have it already");
    says(night);
    EXPECT_EQ(position(), 0);
    says("11=@2|150=I|39=1|14=2|151=8");
    says("11=@2|150=F|39=2|32=8|31=100|14=10|151=0");
    EXPECT_EQ(new_reports(), (Lines{"fill 2 x2", "fill 2 x8"}));
    EXPECT_EQ(position(), 8);
    EXPECT_TRUE(is_at_rest());
}

TEST_F(Matrices, ADismissedFillWithNoPriceCountsOnceAndIsToldAtItsLimit) {
    says("17=a|150=F|39=1|32=2|14=2|151=8");
    says("17=a|150=F|39=1|32=2|31=0|14=2|151=8");
    says("150=I|39=1|14=4|151=6");
    step(2s);
    EXPECT_EQ(command(VenueAction::dismiss_account, "A").count, 2);
    EXPECT_TRUE(is_stopped());
    says("150=F|39=1|32=2|31=100|14=4|151=6");
    EXPECT_FALSE(is_stopped());
    says("150=4|39=4|14=4");
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x2", "fill 1 x2", "cancelled 1 x6"}));
    EXPECT_EQ(reports_.front().price, price_near(100));
    EXPECT_EQ(position(), 2);
}

TEST_F(Matrices, TheFillsThatFollowADismissedBustAreBooked) {
    rest_overnight();
    says("11=@2|17=a|150=F|39=1|32=4|31=100|14=4|151=6");
    load();
    says("11=@2|19=a|150=H|39=0|14=0|151=6");
    says("11=@2|150=F|39=1|32=1|31=100|14=1|151=5|75=20270122");
    EXPECT_EQ(command(VenueAction::dismiss, "1").count, 1);
    says("11=@2|150=F|39=1|32=2|31=100|14=3|151=3|75=20270122");
    step(2s);
    EXPECT_EQ(new_reports(), (Lines{"fill 2 x4", "busted 2 x4", "fill 2 x1", "fill 2 x2"}));
    EXPECT_EQ(position(), 7);
    EXPECT_FALSE(is_stopped());
}

TEST_F(Matrices, AnOrderSessionMayKeepCountingWhatOnlyTheDropCopyHasBusted) {
    says("17=a|150=F|39=1|32=4|31=100|14=4|151=6");
    is_copy_ = true;
    says("19=a|150=H|39=0|14=0|151=6");
    is_copy_ = false;
    for (const char* report :
         {"150=I|39=1|14=4|151=6", "150=F|39=2|32=6|31=100|14=10|151=0", "150=I|39=2|14=10"}) {
        run_for(1100ms);
        says(report);
    }
    step(2s);
    EXPECT_THAT(new_requests(), testing::Each(HasSubstr("status")));
    EXPECT_EQ(position(), 6);
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Matrices, ButOnceItHasToldOfTheBustThatCountIsOfAMissingFill) {
    says("17=a|150=F|39=1|32=4|31=100|14=4|151=6");
    for (const bool is_copy : {true, false}) {
        is_copy_ = is_copy;
        says("17=b|19=a|150=H|39=0|14=0|151=6");
    }
    says("150=4|39=4|14=4");
    run_for(2s);
    EXPECT_TRUE(is_stopped());
}

TEST_F(Matrices, AReplacedThatABustHasOvertakenCancelsNothing) {
    ask(amend(2, 1, 10));
    link(StateChanged{State::down});
    is_copy_ = true;
    says("11=@1-1|17=a|150=F|39=1|32=4|31=100|14=4|151=6");
    says("11=@1-1|19=a|150=H|39=0|14=0|151=6");
    step(5s);
    is_copy_ = false;
    says("11=@1-1|150=5|39=0|14=0|151=10");
    says("11=@1-1|150=I|39=1|14=4|151=6");
    link(StateChanged{State::up});
    run_for(1100ms);
    says("11=@1-1|150=I|39=0|14=0|151=6");
    step(5s);
    EXPECT_EQ(new_requests(), (Lines{"amend 1-1 1", "status 1-1"}));
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Matrices, ButBustedLotsThatALaterAnswerStillHasOpenAreCancelled) {
    is_copy_ = true;
    says("17=a|150=F|39=1|32=4|31=100|14=4|151=6");
    says("19=a|150=H|39=0|14=0|151=6");
    is_copy_ = false;
    says("150=D|39=0|14=0|151=10");
    run_for(1100ms);
    says("150=I|39=0|14=0|151=10");
    EXPECT_EQ(new_requests(), (Lines{"status 1", "cancel 1-1 1"}));
    EXPECT_TRUE(is_stopped());
}

// A reset of the order session has lost the answer that gave the order its OrderID.
class NamelessFillOfALostAnswer : public Matrices {
protected:
    void copy_says(const std::string& fields) {
        is_copy_ = true;
        says(fields + "|11=|150=F|31=100");
        is_copy_ = false;
    }
};

TEST_F(NamelessFillOfALostAnswer, ReachesItsOrderOnceAStatusGivesItsOrderId) {
    ask(order(2, 10));
    copy_says("37=W|17=a|39=1|32=4|14=4|151=6");
    copy_says("37=X|17=b|39=2|32=6|14=6|151=0");
    copy_says("37=W|17=c|39=2|32=6|14=10|151=0");
    says("11=@2|37=W|150=I|39=2|14=10|151=0");
    EXPECT_EQ(new_reports(), (Lines{"fill 2 x4", "fill 2 x6"}));
    says("11=@2|37=W|17=c|150=F|39=2|32=6|31=100|14=10|151=0");
    step(5s);
    EXPECT_EQ(position(), 16);
    EXPECT_EQ(control().open_orders, 1);
    EXPECT_EQ(alerts_, 0);
}

TEST_F(NamelessFillOfALostAnswer, AcceptsTheAmendThatGaveTheNewOrderId) {
    ask(amend(2, 1, 20));
    copy_says("37=W|17=a|39=1|32=12|14=12|151=8");
    says("11=@1-1|37=W|150=I|39=1|14=12|151=8");
    step(5s);
    EXPECT_EQ(new_reports(), (Lines{"amended 2 x20", "fill 2 x12"}));
    EXPECT_EQ(position(), 12);
    EXPECT_EQ(alerts_, 0);
}

TEST_F(NamelessFillOfALostAnswer, AcceptsItThoughTheVenueHasLessOpen) {
    ask(amend(2, 1, 20));
    copy_says("37=W|17=a|39=1|32=12|14=12|151=6");
    says("11=@1-1|37=W|150=I|39=1|14=12|151=6");
    EXPECT_EQ(new_reports(), (Lines{"amended 2 x20", "fill 2 x12"}));
}

TEST_F(NamelessFillOfALostAnswer, ReachesItsOrderThoughAnAmendHasChangedItsOrderId) {
    ask(order(2, 10));
    copy_says("37=W|17=a|39=1|32=4|14=4|151=6");
    says("11=@2|37=W|150=0|39=0|151=10");
    ask(amend(3, 2, 12));
    says("11=@2-1|37=X|150=I|39=1|14=4|151=8");
    step(5s);
    EXPECT_EQ(position(), 4);
    EXPECT_FALSE(is_stopped());
    EXPECT_EQ(new_reports(), (Lines{"fill 2 x4", "amended 3 x12"}));
}

TEST_F(NamelessFillOfALostAnswer, ReachesAnOrderThatAStatusHasEndedAheadOfABust) {
    copy_says("17=a|39=1|32=8|14=8|151=2");
    says("150=I|39=4|14=2|151=0");
    copy_says("17=b|39=2|32=2|14=10|151=0");
    is_copy_ = true;
    says("11=|19=a|150=H|39=4|14=2|151=0");
    is_copy_ = false;
    run_for(1100ms);
    says("150=I|39=4|14=2|151=0");
    step(5s);
    EXPECT_EQ(position(), 2);
    EXPECT_FALSE(is_stopped());
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x8", "cancelled 1 x2", "fill 1 x2", "busted 1 x8"}));
}

TEST_F(NamelessFillOfALostAnswer, IsNotTakenByALaterOrderWithThatOrderId) {
    ask(order(2, 10));
    copy_says("37=W|17=a|39=2|32=10|14=10|151=0");
    ask(order(3, 10));
    says("11=@3|37=W|150=I|39=2|14=10|151=0");
    EXPECT_EQ(new_reports(), Lines{});
    EXPECT_EQ(position(), 10);
}

class BustUnderALargerAmend : public Matrices {
protected:
    BustUnderALargerAmend() {
        says("17=a|150=F|39=1|32=4|31=100|14=4|151=6");
        ask(amend(2, 1, 20));
        new_requests();
        is_copy_ = true;
    }
};

TEST_F(BustUnderALargerAmend, CancelsNothingThoughItOvertakesTheReplaced) {
    says("11=@1-1|19=a|150=H|39=0|14=0|151=16");
    is_copy_ = false;
    says("11=@1-1|150=5|39=1|14=4|151=16");
    run_for(1100ms);
    says("11=@1-1|150=I|39=0|14=0|151=16");
    EXPECT_EQ(new_requests(), Lines{"status 1-1"});
    EXPECT_THAT(new_reports(), Contains("amended 2 x20"));
    EXPECT_EQ(alerts_, 0);
}

TEST_F(BustUnderALargerAmend, CancelsLotsThatItPutsBackOnceTheAmendIsRefused) {
    says("19=a|150=H|39=E|14=0|151=10");
    is_copy_ = false;
    says("35=9|11=@1-1|41=@1|434=2|39=0");
    run_for(1100ms);
    says("150=I|39=0|14=0|151=10");
    EXPECT_THAT(new_requests(), Contains("cancel 1-2 1"));
    EXPECT_TRUE(is_stopped());
}

TEST_F(Matrices, ACorrectionUpwardsAcceptsAnAmendAsAFillDoes) {
    says("17=a|150=F|39=1|32=8|31=100|14=8|151=2");
    ask(amend(2, 1, 12));
    is_copy_ = true;
    says("11=@1-1|19=a|150=G|39=1|32=10|31=100|14=10|151=2");
    EXPECT_THAT(new_reports(), Contains("amended 2 x12"));
    EXPECT_EQ(control().open_orders, 1);
    EXPECT_EQ(alerts_, 0);
}

// Its collar goes out in whole cents.
TEST_F(Matrices, AStatusAcceptsAMovedStopOnlyIfItShowsThat) {
    place_stop(2, 105.25);
    says("11=@2|37=W|150=0|39=0|151=10|44=106.3|99=105.25");
    std::uint64_t version = 0;
    const auto expect_no_move = [&](const std::string& former) {
        const std::string name = fmt::format("11=@2-{}|37=W|", ++version);
        says(name + "150=I|39=0|151=10|" + former);
        says(name + "35=9|41=@2|434=2|39=0");
        EXPECT_EQ(new_reports(), Lines{fmt::format("amend_rejected {} x10", 2 + version)});
    };
    place_stop(3, 110.25);
    expect_no_move("44=106.3|99=105.25");
    place_stop(4, 110.25);
    expect_no_move("44=106.3");
    place_stop(5, 102.25);
    expect_no_move("44=106.3");
    place_stop(6, 104, 106.3);
    expect_no_move("44=106.3|99=105.25");
    place_stop(7, 102.25);
    says("11=@2-5|37=W|150=I|39=0|151=10|44=103.27");
    EXPECT_EQ(new_reports(), Lines{"amended 7 x10"});
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Matrices, AStatusWithTheNewStopAloneAcceptsIt) {
    place_stop(2, 105, 110);
    place_stop(3, 106, 110);
    says("11=@2-1|37=W|150=I|39=0|151=10|44=110|99=106");
    EXPECT_EQ(new_reports(), Lines{"amended 3 x10"});
}

TEST_F(Matrices, AStatusThatFitsBothTermsAcceptsAnAmendOnlyInTheEnd) {
    ask(amend(2, 1, 10));
    run_for(4s);
    says("11=@1-1|150=I|39=0|151=10|44=100");
    EXPECT_EQ(new_reports(), Lines{});
    run_for(8s);
    says("11=@1-1|150=I|39=0|151=10|44=100");
    EXPECT_EQ(new_reports(), Lines{"amended 2 x10"});
}

TEST_F(Matrices, ACancelThatLeavesLotsOpenEndsNothing) {
    says("150=4|39=0|38=9|14=0|151=9");
    run_for(1100ms);
    EXPECT_EQ(new_requests(), Lines{"status 1"});
    says("150=I|39=0|14=0|151=9");
    EXPECT_EQ(control().open_orders, 1);
    says("150=4|39=4|14=0|151=9");
    EXPECT_TRUE(is_at_rest());
}

TEST_F(Matrices, AnOrderThatIsEndedWhileTheSessionIsDownIsCancelledOnceItIsBack) {
    link(StateChanged{State::down});
    ask(cancel(1));
    EXPECT_EQ(command(VenueAction::end_order, books_ + "1").error, "");
    EXPECT_TRUE(is_at_rest());
    EXPECT_EQ(control().cancels_waiting, 1);
    link(StateChanged{State::up});
    EXPECT_EQ(new_requests(), (Lines{"cancel 1-1 1", "status 1"}));
    says("150=I|39=0|14=0|151=10");
    EXPECT_TRUE(is_stopped());
    says("11=@1-1|150=4|39=4|14=0");
    EXPECT_FALSE(is_stopped());
    EXPECT_EQ(control().cancels_waiting, 0);
}

TEST_F(Matrices, ARejectGoesByItsNameRatherThanItsNumber) {
    ask(order(2, 10));
    says("35=j|45=7|372=D|379=@2|380=0", {7, 'D', books_ + "1"});
    EXPECT_EQ(new_reports(), Lines{"rejected 2 x10"});
}

TEST_F(Matrices, AFillUnderAPendingAmendsNameDoesNotAcceptIt) {
    ask(amend(2, 1, 5));
    says("11=@1-1|41=@1|150=F|39=E|32=1|31=100|14=1");
    says("11=@1-1|150=F|39=1|32=1|31=100|14=2|151=8");
    says("11=@1-1|150=I|39=1|14=2|151=8|44=100");
    says("35=9|11=@1-1|41=@1|434=2|39=1");
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x1", "fill 1 x1", "amend_rejected 2 x5"}));
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Matrices, AStatusUnderARefusedAmendsNameDoesNotRenameTheOrder) {
    ask(amend(2, 1, 5));
    says("35=9|11=@1-1|41=@1|434=2|39=0");
    says("11=@1-1|150=I|39=0|151=10|44=100");
    new_requests();
    ask(cancel(1));
    EXPECT_EQ(new_requests(), Lines{"cancel 1-2 1"});
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Matrices, AStatusWithAnAmendsTermsAcceptsIt) {
    ask(amend(2, 1, 5));
    says("11=@1-1|150=I|39=0|151=5|44=100");
    EXPECT_EQ(new_reports(), Lines{"amended 2 x5"});
}

TEST_F(Matrices, ACorrectionOrBustThatLagsBehindAFillCancelsNothing) {
    says("17=a|150=F|39=1|32=2|31=100|14=2|151=8");
    says("150=F|39=1|32=3|31=100|14=5|151=5");
    is_copy_ = true;
    says("17=b|19=a|150=G|39=1|32=2|31=99|14=2|151=8");
    says("19=b|150=H|39=0|14=0|151=8");
    EXPECT_THAT(new_requests(), testing::Each(HasSubstr("status")));
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Matrices, AFillThatOvertookABustIsBookedOnTheVenuesWord) {
    says("17=a|150=F|39=1|32=1|31=100|14=1|151=9");
    says("17=b|150=F|39=1|32=5|31=100|14=5|151=4");
    says("17=c|150=F|39=1|32=2|31=100|14=7|151=2");
    is_copy_ = true;
    says("19=a|150=H|39=0|14=0|151=9");
    says("17=b|150=F|39=1|32=5|31=100|14=5|151=4");
    EXPECT_EQ(new_requests(), Lines{"status 1"});
    is_copy_ = false;
    says("150=I|39=1|14=7|151=2");
    EXPECT_EQ(position(), 7);
    EXPECT_FALSE(is_stopped());
}

TEST_F(Matrices, AnOverfillIsBookedWholeAndEndsItsOrder) {
    says("150=F|39=1|32=6|31=100|14=6|151=4");
    says("150=F|39=2|32=7|31=100|14=13|151=0");
    says("150=F|39=2|32=2|31=100|14=15|151=0");
    step(5s);
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x6", "fill 1 x7", "fill 1 x2"}));
    EXPECT_EQ(position(), 15);
    EXPECT_TRUE(is_at_rest());
}

TEST_F(Matrices, AnOverfillUnderAClosedLoginFreesOnlyWhatWasOpen) {
    close_login();
    new_drops();
    says("150=F|39=2|32=13|31=100|14=13|151=0");
    EXPECT_EQ(new_drops(), (Lines{"fill 1 x10", "fill 1 x3"}));
    EXPECT_EQ(std::ranges::count_if(drops_[0], &DropEvent::is_surplus), 1);
    EXPECT_TRUE(drops_[0].back().is_surplus());
}

TEST_F(Matrices, ABustOrLateFillOfAnOptionIsHeldAfterALoad) {
    OrderRequest call = order(2, 10);
    call.instrument = InstrumentId{1};
    ask(call);
    says("11=@2|37=W|55=S C90|17=a|150=F|39=1|32=4|31=10|14=4|151=6");
    says("11=@2|37=W|55=S C90|150=4|39=4|14=4");
    Contract loaded = listed_.contract(InstrumentId{0});
    loaded.opening_price = price_near(100.5);
    find_rest();
    state({.contracts = {{InstrumentId{0}, 1, loaded}}}, true, "2027-01-21");
    says("11=@2|37=W|55=S C90|150=F|39=4|32=1|31=10|14=5|75=20270121");
    EXPECT_THAT(command(VenueAction::list).held, ElementsAre(HasSubstr("loaded")));
    says("11=@2|37=W|55=S C90|19=a|150=H|39=4|14=0");
    EXPECT_EQ(command(VenueAction::list).count, 2);
    EXPECT_EQ(position(1), 4);
}

TEST_F(Matrices, ABustIsHeldAfterALoadAtTheSamePrice) {
    outside("17=a|32=10");
    load();
    outside("19=a|150=H");
    expect_held("loaded");
    outside("17=b|32=5|75=20270122");
    outside("19=b|150=H");
    EXPECT_EQ(position(), 10);
    EXPECT_FALSE(is_stopped());
}

TEST_F(Matrices, AReplacementOnTheDropCopyIsAskedAboutIfItIsNotCharged) {
    is_copy_ = true;
    says("150=5|39=0|151=10|44=100");
    step(2s);
    EXPECT_EQ(new_requests(), Lines{});
    says("11=|150=5|39=0|151=90|44=100");
    step(2s);
    EXPECT_THAT(new_requests(), Contains("status 1"));
}

TEST_F(Matrices, AFillWithNoNameThatShowsALargerAmendAcceptsIt) {
    ask(amend(2, 1, 60));
    is_copy_ = true;
    says("11=|150=F|39=1|32=30|31=100|14=30|151=30");
    EXPECT_EQ(new_reports(), (Lines{"amended 2 x60", "fill 2 x30"}));
    EXPECT_EQ(control().open_orders, 1);
}

TEST_F(Matrices, AnAmendWhoseRefusalWasLostIsRejectedInTheEnd) {
    ask(amend(2, 1, 5));
    run_for(4s);
    says("11=@1-1|150=I|39=0|151=10|44=100");
    EXPECT_EQ(new_reports(), Lines{});
    run_for(8s);
    says("11=@1-1|150=I|39=0|151=10|44=100");
    EXPECT_EQ(new_reports(), Lines{"amend_rejected 2 x5"});
}

TEST_F(Matrices, AnswersUnderTheNameInForceRejectAnAmendInTheEnd) {
    for (const int serial : {2, 3}) {
        const int quantity = serial == 2 ? 20 : 10;
        ask(amend(serial, 1, quantity));
        run_for(4s);
        says("150=I|39=0|151=10|44=100");
        run_for(8s);
        says("150=I|39=E|151=10|44=100");
        EXPECT_EQ(new_reports(), Lines{});
        run_for(8s);
        says("150=I|39=0|151=10|44=100");
        EXPECT_EQ(new_reports(), Lines{fmt::format("amend_rejected {} x{}", serial, quantity)});
    }
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Matrices, AReplacedThatANamelessLastFillHasOvertakenRaisesNoAlert) {
    ask(amend(2, 1, 10));
    is_copy_ = true;
    says("11=|17=a|150=F|39=2|32=10|31=100|14=10|151=0");
    is_copy_ = false;
    says("11=@1-1|150=5|39=0|14=0|151=10");
    EXPECT_EQ(new_requests(), Lines{"amend 1-1 1"});
    EXPECT_EQ(alerts_, 0);
    says("11=@1-1|150=D|39=1|14=10|151=2");
    EXPECT_THAT(new_requests(), Contains("cancel 1-2 1-1"));
}

TEST_F(Matrices, ACorrectionBackToEarlierTermsUnderOneIdIsNoRepeat) {
    says("17=a|150=F|39=2|32=10|31=100|14=10|60=20270120-10:00:00");
    const auto correct = [&](int lots, int minute) {
        says(fmt::format("17=a|19=a|150=G|39=4|32={0}|31=100|14={0}|60=20270120-10:0{1}:00", lots,
                         minute));
        return position();
    };
    EXPECT_EQ(correct(8, 1), 8);
    EXPECT_EQ(correct(9, 2), 9);
    EXPECT_EQ(correct(8, 1), 9);
    EXPECT_EQ(correct(9, 3), 9);
    EXPECT_FALSE(is_stopped());
    EXPECT_EQ(correct(8, 4), 9);
    expect_held("earlier correction");
}

TEST_F(Matrices, AWeeklyFutureIsNotBookedAsItsMonths) {
    list({"VXH27", "all", {.kind = InstrumentKind::future, .scan_range = 0.1}});
    outside("55=VX|167=FUT|200=202703|32=2");
    const auto future = raw(listed_.find_instrument("VXH27").value());
    EXPECT_EQ(position(future), 2);
    outside("55=VX|167=FUT|200=202703w2|32=3");
    EXPECT_EQ(position(future), 2);
    expect_held("not imported");
}

// The venue gives each correction and bust the ExecID of its trade, a purchase of 10.
class OwnExecId : public Matrices {
protected:
    OwnExecId() { says("17=a|150=F|39=2|32=10|31=100|14=10"); }

    // Zero lots are a bust.
    void correct(std::initializer_list<int> lots, bool is_copy, const std::string& more = {}) {
        is_copy_ = is_copy;
        for (const int each : lots) {
            says(fmt::format("{0}17=a|19=a|150={1}|39=4|32={2}|31=100|14={2}", more,
                             each == 0 ? 'H' : 'G', each));
        }
    }
};

TEST_F(OwnExecId, ACorrectionBackToEarlierTermsIsHeldWithNoTime) {
    correct({8, 9, 8}, false);
    EXPECT_TRUE(is_stopped());
    correct({8, 9}, true);
    EXPECT_TRUE(is_stopped());
    correct({8}, true);
    EXPECT_EQ(position(), 9);
    EXPECT_THAT(command(VenueAction::list).held, Contains(HasSubstr("earlier correction")));
    EXPECT_EQ(command(VenueAction::dismiss, "1").count, 1);
    EXPECT_FALSE(is_stopped());
}

TEST_F(OwnExecId, OrWithinASecond) {
    correct({8, 9, 8}, true, "60=20270120-10:00:00|");
    expect_held("earlier correction");
}

TEST_F(OwnExecId, SoIsOneThatUndoesABustAgainAndTheBustOfThat) {
    correct({8, 0, 8}, false);
    EXPECT_TRUE(is_stopped());
    correct({7}, false);
    EXPECT_FALSE(is_stopped());
    correct({0}, false);
    EXPECT_EQ(position(), 7);
    expect_held("earlier correction or bust");
}

TEST_F(OwnExecId, ASessionThatLagsStopsNothingOnceItHasCaughtUp) {
    correct({8, 9, 7, 0}, false);
    correct({8, 9, 7, 0}, true);
    EXPECT_FALSE(is_stopped());
    correct({8, 9, 7, 0}, true, "97=Y|");
    EXPECT_FALSE(is_stopped());
    EXPECT_EQ(position(), 0);
}

TEST_F(OwnExecId, AResentCorrectionSettlesNoneThatIsLater) {
    correct({8}, true, "60=20270120-10:00:00|");
    correct({9}, true, "60=20270120-10:01:00|");
    correct({8}, true, "60=20270120-10:02:00|");
    correct({8}, true, "60=20270120-10:00:00|");
    correct({9}, true, "60=20270120-10:01:00|");
    expect_held("earlier correction");
}

TEST_F(OwnExecId, WhatFollowsADismissedCorrectionIsHeld) {
    correct({8, 9, 8}, false);
    expect_held("earlier correction");
    correct({9}, false);
    expect_held("earlier correction");
    correct({7}, false);
    expect_held("was dismissed");
    EXPECT_EQ(position(), 9);
}

TEST_F(Matrices, ASecondCorrectionUnderOneIdThatChangesNoLotsIsNoRepeat) {
    outside("17=a|32=10");
    for (int copy = 0; copy < 2; ++copy) outside("17=a|19=a|150=G|32=10|54=2");
    EXPECT_FALSE(is_stopped());
    outside("17=a|19=a|150=G|32=10|54=1");
    EXPECT_EQ(position(), -10);
    expect_held("earlier correction");
}

TEST_F(Matrices, AFuturesDayMustBeThatOfItsMonthsContract) {
    open_day("2027-03-01");
    Contract terms{.kind = InstrumentKind::future, .scan_range = 0.1};
    list({"VXJ27", "all", terms});
    terms.has_last_day = true;
    terms.expiry_days = 16;
    list({"VXH27", "all", terms});
    for (const char* maturity :
         {"200=20270310", "200=20270318", "200=202703|541=20270324", "200=202703|541=20270316",
          "200=20270407", "200=202704|541=20270407"}) {
        SCOPED_TRACE(maturity);
        outside(std::string(maturity) + "|55=VX|167=FUT|32=100");
        expect_held("expiry");
    }
    for (const char* maturity : {"200=20270317", "200=202703|541=20270317", "200=20270300",
                                 "200=202703|541=20270318", "200=202704"}) {
        outside(std::string(maturity) + "|55=VX|167=FUT|32=1");
    }
    EXPECT_FALSE(is_stopped());
    EXPECT_EQ(position(raw(listed_.find_instrument("VXH27").value())), 4);
    EXPECT_EQ(position(raw(listed_.find_instrument("VXJ27").value())), 1);
}

TEST_F(Matrices, ButAFillOfOurOwnOrderMayNameAnyDay) {
    list({"VXH27", "all", {.kind = InstrumentKind::future, .scan_range = 0.1}});
    OrderRequest future = order(2, 10);
    future.instrument = listed_.find_instrument("VXH27").value();
    ask(future);
    says("11=@2|37=W|55=VX|167=FUT|200=20270317|150=0|39=0|151=10");
    outside("55=VX|167=FUT|200=20270317|32=10|14=10");
    EXPECT_EQ(new_reports(), Lines{"fill 2 x10"});
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Matrices, AnswersWithNewTermsUnderTheFirstNameAcceptAnAmendInTheEnd) {
    for (const auto& [serial, quantity, price] :
         {std::tuple{2, 20, 100}, {3, 5, 100}, {4, 5, 90}}) {
        OrderRequest change = amend(serial, serial - 1, quantity);
        change.price = price_near(price);
        ask(change);
        const std::string answer = fmt::format("150=I|39=0|151={}|44={}", quantity, price);
        run_for(4s);
        says(answer);
        EXPECT_EQ(new_reports(), Lines{});
        run_for(8s);
        says(answer);
        EXPECT_EQ(new_reports(), Lines{fmt::format("amended {} x{}", serial, quantity)});
    }
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Matrices, AnswersWithNeitherTermsKeepThoseThatCoverThem) {
    ask(amend(2, 1, 5));
    run_for(8s);
    says("150=I|39=0|151=7|44=100");
    ask(amend(3, 1, 20));
    run_for(8s);
    says("150=I|39=0|151=15|44=100");
    EXPECT_EQ(new_reports(), (Lines{"amend_rejected 2 x5", "amended 3 x20"}));
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Matrices, AnOrderWhoseNameIsInDoubtIsCancelledUnderBoth) {
    ask(amend(2, 1, 5));
    run_for(8s);
    says("150=I|39=0|151=5|44=100");
    new_requests();
    ask(cancel(2));
    EXPECT_EQ(new_requests(), (Lines{"cancel 1-2 1-1", "cancel 1-3 1"}));
    says("35=9|11=@1-2|41=@1-1|434=1|102=1|39=8");
    says("11=@1-3|150=4|39=4|14=0");
    EXPECT_TRUE(is_at_rest());
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Matrices, TheNamesOfARepeatedCancelTakeTurnsToBeFirst) {
    ask(amend(2, 1, 5));
    ask(cancel(1));
    run_for(1100ms);
    new_requests();
    run_for(6s);
    EXPECT_EQ(new_requests(), (Lines{"cancel 1-4 1-1", "cancel 1-5 1", "status 1-1", "cancel 1-6 1",
                                     "cancel 1-7 1-1", "status 1-1"}));
}

TEST_F(Matrices, AnAmendThatTheVenueHoldsDelaysItsLoginsCloseOnlySoLong) {
    ask(order(2, 10));
    says("11=@2|37=W|150=0|39=0|151=10");
    ask(amend(3, 1, 5));
    ask(amend(4, 2, 20));
    close_login();
    run_for(14s);
    EXPECT_EQ(new_drops(), Lines{});
    new_requests();
    run_for(2s);
    EXPECT_TRUE(is_stopped());
    EXPECT_THAT(new_requests(), testing::IsSupersetOf({"cancel 2-2 2", "cancel 2-3 2-1"}));
    close_login();
    EXPECT_THAT(new_drops(), testing::IsSupersetOf({"resting 1 x10", "resting 2 x10"}));
    says("11=@2-2|37=W|150=4|39=4|14=0");
    EXPECT_FALSE(is_stopped());
    EXPECT_EQ(control().open_orders, 1);
    EXPECT_EQ(alerts_, 1);
}

class AbandonedSmallerAmend : public Matrices {
protected:
    AbandonedSmallerAmend() {
        ask(amend(2, 1, 6));
        close_login();
        run_for(16s);
        close_login();
        new_requests();
    }
};

TEST_F(AbandonedSmallerAmend, LeavesItsOrderStandingIfTheVenueTakesItAfterAll) {
    says("11=@1-1|41=@1|150=5|39=0|14=0|151=6|44=100");
    step(5s);
    EXPECT_EQ(new_requests(), Lines{});
    EXPECT_EQ(control().open_orders, 1);
    says("11=@1-1|150=F|39=2|32=6|31=100|14=6|151=0");
    EXPECT_EQ(position(), 6);
    EXPECT_EQ(control().open_orders, 0);
    EXPECT_EQ(alerts_, 0);
}

TEST_F(AbandonedSmallerAmend, HasAWaitingCancelRepeatedAtOnceWhenTheVenueTakesIt) {
    control({.action = venue::ExchangeAction::cancel_all});
    new_requests();
    says("11=@1-1|41=@1|150=5|39=0|14=0|151=6|44=100");
    EXPECT_THAT(new_requests(), Contains(testing::StartsWith("cancel")));
}

TEST_F(AbandonedSmallerAmend, CoversNoTermsBeyondTheCharge) {
    says("11=@1-1|41=@1|150=5|39=0|14=0|151=6|44=101");
    EXPECT_THAT(new_requests(), Contains("cancel 1-2 1-1"));
    EXPECT_TRUE(is_stopped());
}

TEST_F(Matrices, ARestatedOrderIsNotTakenForItsAmend) {
    says("150=D|39=0|151=6|44=100");
    const auto amend_to = [&](std::uint64_t serial, int quantity, double price) {
        OrderRequest change = amend(serial, 1, quantity);
        change.price = price_near(price);
        ask(change);
    };
    amend_to(2, 5, 100);
    says("11=@1-1|150=F|39=1|32=1|31=100|14=1|151=5|44=100");
    says("35=9|11=@1-1|41=@1|434=2|39=1");
    says("11=@1-1|150=I|39=1|14=1|151=5|44=100");
    amend_to(3, 10, 98);
    for (const Duration wait : {4s, 8s}) {
        run_for(wait);
        says("11=@1-2|150=I|39=1|14=1|151=5|44=100");
    }
    amend_to(4, 10, 98);
    run_for(8s);
    says("11=@1-3|150=I|39=1|14=1|151=5|44=98");
    EXPECT_EQ(new_reports(),
              (Lines{"fill 1 x1", "amend_rejected 2 x5", "amend_rejected 3 x10", "amended 4 x10"}));
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Matrices, AnAdoptedFillIsFoundUnderItsOrdersNextOrderId) {
    ask(order(2, 10));
    outside("17=a|32=3|14=3");
    says("11=@2|37=W|17=a|150=F|39=1|32=3|31=100|14=3|151=7");
    says("11=@2|37=X|19=a|150=H|39=0|14=0|151=7");
    EXPECT_EQ(new_reports(), (Lines{"fill 2 x3", "busted 2 x3"}));
    EXPECT_EQ(position(), 0);
}

TEST_F(Matrices, ANamelessLastFillAcceptsAnAmendThatItShows) {
    struct Case {
        int quantity;
        double price;
        const char* fill;
        bool accepts;
    };
    std::uint64_t number = 1;
    for (const Case& each : {Case{10, 101, "44=101|31=100", true},
                             {10, 99, "44=99|31=99", true},
                             {10, 101, "31=101", true},
                             {5, 100, "32=5|14=5|31=100", true},
                             {10, 101, "44=100|31=100", false},
                             {10, 99, "44=100|31=99", false},
                             {5, 100, "44=100|31=100", false}}) {
        SCOPED_TRACE(each.fill);
        const std::uint64_t serial = 2 * ++number;
        ask(order(serial, 10));
        is_copy_ = false;
        says(fmt::format("11=@{0}|37=V{0}|150=0|39=0|151=10", number));
        OrderRequest change = amend(serial + 1, serial, each.quantity);
        change.price = price_near(each.price);
        ask(change);
        is_copy_ = true;
        says(fmt::format("{}|11=|37=V{}|150=F|39=2|32=10|14=10|151=0", each.fill, number));
        is_copy_ = false;
        says(fmt::format("{}|11=@{}-1|37=V{}|151={}|44={}",
                         each.accepts ? "150=5|39=0" : "35=9|434=2", number, number, each.quantity,
                         each.price));
        const auto line = [&](const char* kind) {
            return fmt::format("{} {} x{}", kind, serial + 1, each.quantity);
        };
        EXPECT_EQ(new_reports(), (each.accepts ? Lines{line("amended"), line("fill")}
                                               : Lines{line("amend_rejected"),
                                                       fmt::format("fill {} x10", serial)}));
    }
    EXPECT_EQ(control().open_orders, 1);
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Matrices, AListedOrderThatTheBooksLackIsCancelledThoughPendingOrParked) {
    for (const char* fields :
         {"11=@2|39=3|59=1", "11=@3|39=A", "11=@4-1|41=@4|39=E", "11=@5|39=3|59=0", "39=A"}) {
        says(std::string(fields) + "|150=I|584=1|38=5|14=0|37=X");
    }
    const Lines sent = new_requests();
    EXPECT_EQ(std::set(sent.begin(), sent.end()).size(), sent.size());
    for (const char* line : {"cancel 2-1 2", "cancel 3-1 3", "cancel 4-1 4"})
        EXPECT_THAT(sent, Contains(line));
    EXPECT_EQ(control().cancels_waiting, 3);
}

TEST_F(Matrices, AFilledOrderOutlastsTheUnfilledOnesThatFollow) {
    says("17=a|150=F|39=2|32=10|31=100|14=10");
    for (std::uint64_t serial = 2; serial < Tickets::ended_max + 10; ++serial) {
        request({order(serial, 1)});
        tell(self, Reported{{News::rejected, books_ + std::to_string(serial)}});
    }
    step();
    new_requests();
    is_copy_ = true;
    says("19=a|150=H|39=0|14=0|151=10");
    EXPECT_EQ(new_reports().back(), "busted 1 x10");
    EXPECT_EQ(new_requests(), Lines{"cancel 1-1 1"});
}

TEST_F(Matrices, AFillAcceptsANewPriceOnlyIfItShowsThat) {
    OrderRequest cheaper = amend(2, 1, 10);
    cheaper.price = price_near(90);
    ask(cheaper);
    says("11=@1-1|150=F|39=1|32=1|31=100|14=1|151=9|44=100");
    says("11=@1-1|150=F|39=1|32=1|31=90|14=2|151=8");
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x1", "fill 1 x1"}));
    says("11=@1-1|150=F|39=1|32=1|31=90|14=3|151=7|44=90");
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x1", "amended 2 x10"}));
    ask(amend(3, 2, 10));
    is_copy_ = true;
    says("11=@1-2|150=F|39=1|32=1|31=95|14=4|151=6");
    EXPECT_EQ(new_reports(), (Lines{"amended 3 x10", "fill 3 x1"}));
}

}  // namespace
}  // namespace headroom::broker
