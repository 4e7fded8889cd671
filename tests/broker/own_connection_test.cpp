// Orders that a gateway's caller sends itself, and of which the adapter has only the drop copy.
#include "protocol/own_connection.h"

#include "broker/broker_fixture.h"
#include "broker/unclaimed_fills.h"
#include "fix_codec/codec.h"
#include "fix_venue/reports.h"
#include "protocol/positions.h"
#include "support/known_issue.h"

namespace headroom::broker {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct OwnOrders : BrokerTest {
    void approve(OrderRequest request, std::uint64_t name = 0, const Handling& handling = {}) {
        request.kind = request.kind == RequestKind::order ? own::order : own::amend;
        request.venue_data = name;
        handling.is_plain() ? ask(request) : place(request, handling);
    }
    // An ExecutionReport on the drop copy. Of a tag's values the first counts.
    void shows(std::vector<fix::Field> fields) {
        fix::Incoming message{std::move(fields)};
        for (const fix::Field& each : std::vector<fix::Field>{
                 {35, "8"}, {11, "7"}, {37, "V7"}, {1, "A"}, {55, "S"}, {54, "1"}, {38, "10"}})
            message.fields.push_back(each);
        for (const Event& event : fix_venue::events_in_copy(message)) link(Reported{event});
    }
    void open_day(const char* date) {
        listed_.take({listed_.edition() + 1, parse_date(date).value()});
        link(Learned{listed_.since(listed_.extent()), listed_.revised_since(0)});
    }
    void shows_new(const char* order_id) {
        shows({{37, order_id}, {150, "0"}, {39, "0"}, {151, "10"}});
    }
    void shows_cancelled(const char* order_id) { shows({{37, order_id}, {150, "4"}, {39, "4"}}); }
    void say(ReportKind kind, std::uint64_t serial, std::int32_t quantity = 0) {
        ask(own::Word::as_request({{venue::login, serial}, price_near(100), quantity, kind}));
    }
    static Event copy(News news, const std::string& name, Quantity quantity) {
        return {.news = news,
                .id = name,
                .venue_id = "V" + name,
                .quantity = quantity,
                .price = price_near(100),
                .account = "A",
                .security = {.symbol = "S"},
                .is_verbatim = true};
    }
    void trade(const std::string& name, Quantity quantity, Quantity filled, Quantity total = 10) {
        Event fill = copy(News::fill, name, quantity);
        fill.trade = fmt::format("{}/{}", fill.venue_id, filled);
        fill.filled = filled;
        fill.open = total - filled;
        link(Reported{fill});
    }
    // The lots of the fills that have this serial, or of all.
    Quantity booked(std::optional<std::uint64_t> serial = {}) const {
        Quantity lots = 0;
        for (const DropEvent& each : drops_[0]) {
            if (each.kind == DropKind::fill &&
                serial.value_or(each.token.serial) == each.token.serial)
                lots += signed_quantity(each.side, each.quantity);
        }
        return lots;
    }
    Lines told() {
        Lines lines;
        for (; told_ < reports_.size(); ++told_) {
            const Report& each = reports_[told_];
            constexpr std::array kinds{"fill", "cancelled", "rejected", "amended",
                                       "amend_rejected"};
            lines.push_back(fmt::format(
                "{} {}", each.kind == own::cleared ? "cleared" : kinds.at(raw(each.kind)),
                each.token.serial));
        }
        return lines;
    }
    std::uint64_t open() { return control().open_orders; }

    std::size_t told_ = 0;
};

TEST_F(OwnOrders, NothingIsSentOrAskedAboutAndEachStaysChargedBeyondItsGateway) {
    approve(order(1, 10));
    link(Restarted{});
    step(20s);
    EXPECT_THAT(told(), ElementsAre("cleared 1"));
    EXPECT_THAT(new_requests(), IsEmpty());
    close_login();
    EXPECT_THAT(new_drops(), ElementsAre("resting 1 x10", "login_closed 0 x0"));

    const Incarnation next = make_incarnation(venue::gateway.index, 4, 1ULL << 41);
    const Incarnation other = make_incarnation(venue::gateway.index + 1, 4, 1ULL << 41);
    for (const Incarnation teller : {other, next}) {
        EXPECT_EQ(open(), 1U);
        const Report end{.token = {venue::login, 1}, .kind = ReportKind::cancelled};
        tell(venue::gateway, OrderBatch{teller, 0, 0, {own::Word::as_request(end)}});
        step();
    }
    EXPECT_THAT(new_drops(), ElementsAre("released 1 x10"));
}

TEST_F(OwnOrders, OneThatTheAdapterWouldNotSendIsNotCleared) {
    link(StateChanged{State::cancels_only});
    approve(order(1, 10));
    EXPECT_THAT(told(), ElementsAre("rejected 1"));
}

TEST_F(OwnOrders, EachFillCountsOnceWhicheverComesFirstAndWithOrWithoutAName) {
    std::uint64_t serial = 0;
    for (const bool has_name : {true, false}) {
        for (const bool is_trade_first : {true, false}) {
            ++serial;
            approve(order(serial, 10), has_name ? serial : 0);
            if (is_trade_first) trade(std::to_string(serial), 4, 4);
            say(ReportKind::fill, serial, 4);
            say(ReportKind::cancelled, serial, 6);
            EXPECT_EQ(open(), is_trade_first ? 0U : 1U) << "it is charged until its trade comes";
            trade(std::to_string(serial), 4, 4);
            step();
            EXPECT_EQ(open(), 0U);
            EXPECT_EQ(booked(serial), 4);
            EXPECT_EQ(booked(), 4 * serial);
        }
    }
    EXPECT_EQ(alerts_, 0);
}

TEST_F(OwnOrders, AnOutsideTradeFreesNoChargeAndTwoOrdersMaySwapEqualFills) {
    approve(order(1, 10));
    approve(order(2, 10));
    trade("outside", 3, 3);
    trade("b", 4, 4), trade("a", 4, 4), trade("b", 6, 10);
    EXPECT_EQ(booked(1) + booked(2), 0);
    say(ReportKind::fill, 1, 4), say(ReportKind::fill, 2, 4), say(ReportKind::fill, 2, 6);
    EXPECT_EQ(booked(1), 4);
    EXPECT_EQ(booked(2), 10);
    EXPECT_EQ(booked(), 17);
    EXPECT_EQ(open(), 1U);
}

TEST_F(OwnOrders, ANamedOrderTakesOnlyTradesUnderItsPresentOrFormerNames) {
    approve(order(1, 10), 501);
    trade("phone", 4, 4, 4);
    say(ReportKind::fill, 1, 4);
    approve(amend(2, 1, 12), 502);
    say(ReportKind::amended, 2);
    approve(amend(3, 2, 14), 503);
    say(ReportKind::amend_rejected, 3);
    EXPECT_EQ(booked(1) + booked(2), 0);
    trade("501", 4, 4);
    step(2s);
    EXPECT_EQ(booked(2), 4);
    EXPECT_EQ(booked(), 8);
    EXPECT_EQ(alerts_, 0);
}

TEST_F(OwnOrders, AFillUnderAFormerNameFindsItsOrderAfterARestart) {
    approve(order(1, 10), 501);
    say(ReportKind::fill, 1, 4);
    approve(amend(2, 1, 12), 502);
    say(ReportKind::amended, 2);
    trade("501", 4, 4);
    EXPECT_EQ(booked(), 4);
    EXPECT_EQ(booked(2), 4);
}

TEST_F(OwnOrders, ALastingOneWithAFillOutlivesTheDayButNotItsCancel) {
    approve(order(1, 10), 7, {.time_in_force = TimeInForce::good_till_cancelled});
    trade("7", 3, 3);
    close_login();
    shows({{150, "3"}, {39, "3"}, {14, "3"}, {151, "0"}, {59, "1"}});
    EXPECT_EQ(open(), 1U);
    shows({{150, "4"}, {39, "4"}, {14, "3"}, {151, "0"}, {59, "1"}});
    EXPECT_EQ(open(), 0U);
    EXPECT_EQ(alerts_, 0);
}

TEST_F(OwnOrders, ItsCountIsKnownAfterItsEndOnALaterDayAndUnderANewOrderId) {
    for (const std::uint64_t serial : {1, 2}) {
        const std::string name = std::to_string(serial);
        approve(order(serial, 10), serial, {.time_in_force = TimeInForce::good_till_cancelled});
        trade(name, 2 + serial, 2 + serial);
        open_day(serial == 1 ? "2027-01-22" : "2027-01-25");
        say(ReportKind::cancelled, serial);
        shows({{11, "9"},
               {41, serial == 1 ? "" : name},
               {37, serial == 1 ? "V1" : "new"},
               {150, "4"},
               {39, "4"},
               {14, std::to_string(2 + serial)},
               {32, "1"},
               {59, "1"}});
    }
    EXPECT_EQ(alerts_, 0);
}

TEST_F(OwnOrders, AnEndThatItsCallerDoesNotLiveToReportCountsOnceThatIsGone) {
    approve(order(1, 10), 7);
    shows_cancelled("V7");
    EXPECT_EQ(open(), 1U);
    close_login(), step();
    EXPECT_EQ(open(), 0U);
}

TEST_F(OwnOrders, UnlessAnAmendHasBeenTakenSince) {
    approve(order(1, 10), 7);
    shows_cancelled("V7");
    approve(amend(2, 1, 12), 8);
    say(ReportKind::amended, 2);
    close_login(), step();
    EXPECT_EQ(open(), 1U);
}

TEST_F(OwnOrders, NeitherARefusedTryNorAnEarlierDaysOrderIsItsNamesake) {
    approve(order(1, 10), 7);
    say(ReportKind::cancelled, 1);
    open_day("2027-01-22");
    approve(order(2, 10), 7);
    say(ReportKind::rejected, 2);
    approve(order(3, 10), 7);
    close_login();
    shows_cancelled("V7");
    EXPECT_EQ(open(), 0U);
}

TEST_F(OwnOrders, ItsNamelessFillCancelsNoReduceOnlyOrderButAnOutsideOneSoonDoes) {
    OrderRequest close = order(1, 10);
    close.flags = OrderRequest::reduce_only;
    approve(close, 7'000'000'007);
    tell(venue::ledger, HeldPositions{0, now_, 0, {{{}, {}, -10}}});
    const auto fill = [&](const char* id) {
        shows({{11, ""}, {37, id}, {150, "F"}, {39, "1"}, {17, id}, {32, "3"}, {31, "100"}});
    };
    fill("V7");
    step(100ms);
    say(ReportKind::fill, 1, 3);
    step(OvertakingFill::wait_max);
    EXPECT_THAT(new_requests(), IsEmpty());
    EXPECT_EQ(booked(1), 3);
    EXPECT_EQ(booked(), 3);
    fill("outside");
    step(OvertakingFill::wait_max + 200ms);
    EXPECT_THAT(new_requests(), ElementsAre(testing::StartsWith("cancel")));
    EXPECT_EQ(booked(), 6);
}

TEST_F(OwnOrders, OneThatABustPutsBackStopsItsAccountOnlyUntilItHasFilledAgain) {
    approve(order(1, 10), 7'000'000'007);
    const auto shows_trade = [&](const char* type, const char* id, const char* undone,
                                 bool is_full) {
        shows({{11, "7000000007"},
               {150, type},
               {17, id},
               {19, undone},
               {32, "10"},
               {31, "100"},
               {39, is_full ? "2" : "0"},
               {14, is_full ? "10" : "0"},
               {151, is_full ? "0" : "10"}});
    };
    const auto stops = [&] {
        return std::ranges::count(drops_[0], DropKind::doubted, &DropEvent::kind) -
               std::ranges::count(drops_[0], DropKind::cleared, &DropEvent::kind);
    };
    shows_trade("F", "a", "", true);
    shows_trade("H", "b", "a", false);
    EXPECT_EQ(stops(), 1);
    shows_trade("F", "c", "", true);
    step(2s);
    EXPECT_EQ(stops(), 0);
    EXPECT_EQ(booked(), 10);
}

TEST_F(OwnOrders, AMarketOrdersLimitMayHaveBeenRoundedInwards) {
    OrderRequest market = order(1, 10);
    market.flags = OrderRequest::market;
    approve(market, 7);
    close_login();
    shows({{150, "4"}, {39, "4"}, {44, "100.25"}});
    EXPECT_EQ(open(), 1U);
    shows({{150, "4"}, {39, "4"}, {44, "99.75"}});
    EXPECT_EQ(open(), 0U);
}

TEST_F(OwnOrders, ANamedOnesTradesMayHaveTheFirmsAccountButNoOtherSymbol) {
    approve(order(1, 10), 7);
    const auto fill = [&](const char* name, const char* symbol, const char* filled,
                          const char* open) {
        shows({{11, name},
               {37, symbol},
               {55, symbol},
               {1, "FIRM"},
               {150, "F"},
               {39, "1"},
               {17, filled},
               {32, "3"},
               {31, "100"},
               {14, filled},
               {151, open}});
    };
    fill("7", "S", "3", "7");
    EXPECT_EQ(booked(1), 3);
    EXPECT_EQ(alerts_, 0);
    fill("7", "OTHER", "3", "7");
    EXPECT_EQ(booked(), 3);
    say(ReportKind::fill, 1, 3), say(ReportKind::fill, 1, 3);
    approve(amend(2, 1, 12), 8);
    say(ReportKind::amended, 2);
    fill("7", "S", "6", "4");
    EXPECT_EQ(booked(2), 3);
    EXPECT_EQ(booked(), 6);
}

TEST_F(OwnOrders, AnOutsideOrderWithAllItsTermsIsToldApartByItsOrderId) {
    shows_new("earlier");
    approve(order(1, 10), 7);
    shows_new("ours");
    close_login();
    shows_cancelled("earlier");
    EXPECT_EQ(open(), 1U);
    shows_cancelled("ours");
    EXPECT_EQ(open(), 0U);
}

TEST_F(OwnOrders, OfTwoNewOrdersThatCouldBeItNeitherFreesItsCharge) {
    approve(order(1, 10), 7);
    shows_new("one"), shows_new("other");
    close_login();
    shows_cancelled("one"), shows_cancelled("other");
    EXPECT_EQ(open(), 1U);
}

TEST_F(OwnOrders, KnownIssueTheEndOfAnUnshownOutsideOrderWithAllItsTermsFreesNothing) {
    approve(order(1, 10), 7);
    close_login();
    shows_cancelled("outside");
    support::known_issue("own-connection-never-approved", open(), {.right = 1, .wrong = 0});
}

TEST_F(OwnOrders, ANamesakesFillOrEndFreesNothing) {
    approve(order(1, 10), 7);
    approve(order(2, 10), 7);
    say(ReportKind::cancelled, 2);
    tell(venue::ledger, CloseLogin{0, venue::login, 100});
    link(Reported{copy(News::rumour, "7", 0)});
    trade("7", 10, 10);
    EXPECT_EQ(open(), 1U);
    EXPECT_EQ(booked(1), 0);
}

TEST_F(OwnOrders, FillsThatTheDropCopyKeepsBringingLateStopNothing) {
    for (const std::uint64_t serial : {1, 2}) {
        approve(order(serial, 100), serial == 1 ? 1 : 0);
        say(ReportKind::fill, serial, 1);
        for (Quantity filled = 1; filled < 30; ++filled, step(100ms))
            say(ReportKind::fill, serial, 1), trade(std::to_string(serial), 1, filled, 100);
        trade(std::to_string(serial), 1, 30, 100);
        say(ReportKind::cancelled, serial);
        Event end = copy(News::rumour, std::to_string(serial), 30);
        end.filled = 30;
        link(Reported{end});
    }
    step(2s);
    EXPECT_EQ(open(), 0U);
    EXPECT_EQ(alerts_, 0);
}

TEST_F(OwnOrders, AnAmendThatIsAnsweredAfterItsGatewaysEndGivesItsName) {
    approve(order(1, 10), 7'000'000'501);
    approve(amend(2, 1, 8), 7'000'000'502);
    for (int second = 0; second < 20; ++second) close_login(), step(1s);
    const Incarnation next = make_incarnation(venue::gateway.index, 4, 1ULL << 41);
    const Report word{.token = {venue::login, 2}, .kind = ReportKind::amended};
    tell(venue::gateway, OrderBatch{next, 0, 0, {own::Word::as_request(word)}});
    tell(venue::ledger, MassCancel{{{.charge = money_max}}});
    step();
    EXPECT_THAT(new_requests(), ElementsAre(testing::EndsWith(" 502")));
}

TEST_F(OwnOrders, AReportedFillWhoseTradeNeverComesStopsTheAccount) {
    approve(order(1, 10));
    say(ReportKind::fill, 1, 10);
    step(2s);
    EXPECT_THAT(new_drops(), testing::Contains("doubted 0 x0"));
}

TEST_F(OwnOrders, AnAmendIsSettledByItsCallerAndAWithdrawnOneLeavesItsOrder) {
    approve(order(1, 10));
    approve(amend(2, 1, 20));
    approve(amend(3, 1, 30));
    say(ReportKind::rejected, 3);
    say(ReportKind::rejected, 2);
    approve(amend(4, 1, 40));
    say(ReportKind::amended, 4);
    EXPECT_THAT(told(), ElementsAre("cleared 1", "cleared 2", "amend_rejected 3",
                                    "amend_rejected 2", "cleared 4", "amended 4"));
    close_login();
    EXPECT_THAT(new_drops(), ElementsAre("resting 4 x40", "login_closed 0 x0"));
}

TEST_F(OwnOrders, AKillAsksTheVenueByTheCallersNameAndOnlyAnEndFreesTheCharge) {
    approve(order(1, 10), 7'000'001'234);
    approve(order(2, 10));
    tell(venue::ledger, MassCancel{{{.charge = money_max}}});
    step();
    EXPECT_THAT(new_requests(), ElementsAre("cancel 1-1 234"));
    for (const News refusal : {News::unknown, News::unknown, News::rejected})
        hear({.news = refusal, .id = "1-1"}), hear({.news = refusal, .id = "1"});
    EXPECT_EQ(open(), 2U);
    link(Reported{copy(News::rumour, "7000001234", 0)});
    EXPECT_EQ(open(), 1U);
}

TEST_F(OwnOrders, KnownIssueAKillReachesOneWithNoName) {
    approve(order(1, 10));
    close_login();
    tell(venue::ledger, MassCancel{{{.charge = money_max}}});
    step(2s);
    support::known_issue("own-connection-never-approved", new_requests().empty(),
                         {.right = false, .wrong = true});
}

}  // namespace
}  // namespace headroom::broker
