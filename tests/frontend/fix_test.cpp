#include <gmock/gmock.h>

#include "frontend/fix_rig.h"

namespace headroom::frontend {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Fix : public testing::Test, public FixRig {
protected:
    Fix() {
        log_on();
        EXPECT_THAT(replies(), ElementsAre("A"));
    }

    void order(const std::string& name, int quantity, const std::string& header = "") {
        send('D', fmt::format("{}11={}|38={}|{}", header, name, quantity, bid_terms));
    }
    void open_order(const std::string& name, int quantity) {
        order(name, quantity);
        backend->acknowledge();
        EXPECT_EQ(replies().size(), 2);
    }
    // As an engine does when it is asked to resend.
    void resend(int number, const std::string& name) {
        const int last_sent = std::exchange(sequence, number - 1);
        order(name, 10, "43=Y|122=20200101-00:00:00|");
        sequence = last_sent;
    }
};

TEST_F(Fix, PendingNewIsTheAnswerAndNewWaitsUntilItIsSaved) {
    order("a", 10);
    backend->report(1, ReportKind::fill, 4);
    EXPECT_THAT(replies(), ElementsAre("8 a A A"));
    EXPECT_EQ(backend->checked.at(0).price, Price{99'500'000});
    backend->acknowledge();
    backend->report(1, ReportKind::fill, 6);
    EXPECT_THAT(replies(), ElementsAre("8 a 0 0", "8 a F 1", "8 a F 2"));
    EXPECT_EQ(last[14] + " " + last[151] + " " + last[6], "10 0 100");
}

TEST_F(Fix, ASavedOrdersFillDoesNotWaitForAnotherOrdersSaving) {
    open_order("a", 10);
    order("b", 10);
    backend->report(2, ReportKind::fill, 1);
    backend->report(1, ReportKind::fill, 1);
    EXPECT_THAT(replies(), ElementsAre("8 b A A", "8 a F 1"));
}

TEST_F(Fix, ARejectCarriesTheReason) {
    order("big", 5000);
    EXPECT_THAT(replies(), ElementsAre("8 big 8 8"));
    EXPECT_EQ(last[58], "block: no_headroom");
    EXPECT_EQ(last[103], "3");
    const std::map<std::string, std::string> bad = {
        {"1=A0|55=NOPE|54=1|40=1|38=1|", "unknown_instrument"},
        {"1=A0|55=XYZ|54=1|40=1|38=1.5|", "OrderQty(38)"},
        {"1=A0|55=XYZ|54=1|40=2|38=1|", "Price(44)"},
        {"1=A0|55=XYZ|54=1|40=1|38=1|59=6|", "TimeInForce(59)"}};
    for (const auto& [fields, cause] : bad) {
        send('D', fmt::format("11={}|{}", sequence, fields));
        replies();
        EXPECT_THAT(last[58], HasSubstr(cause));
    }
    EXPECT_EQ(backend->checked.size(), 1);
}

TEST_F(Fix, AnOrderMayNameSeveralParties) {
    send('D', "11=a|38=1|453=2|448=x|447=D|452=1|448=y|447=D|452=3|" + bid_terms);
    EXPECT_THAT(replies(), ElementsAre("8 a A A"));
}

TEST_F(Fix, ReplaceCancelAndStatus) {
    open_order("a", 10);
    send('G', "11=big|41=a|38=5000|" + bid_terms);
    send('G', "11=b|41=a|38=20|" + bid_terms);
    send('G', "11=c|41=a|38=30|" + bid_terms);
    backend->report(2, ReportKind::amended);
    EXPECT_THAT(replies(), ElementsAre("9 big 0", "8 b E E", "9 c E"));
    backend->acknowledge();
    EXPECT_THAT(replies(), ElementsAre("8 b 5 0"));
    EXPECT_EQ(last[41] + " " + last[38], "a 20");

    send('F', "11=d|41=b|");
    EXPECT_THAT(replies(), ElementsAre("8 d 6 6"));
    EXPECT_THAT(backend->cancelled, ElementsAre(backend->token(2)));
    backend->report(2, ReportKind::cancelled);
    EXPECT_THAT(replies(), ElementsAre("8 d 4 4"));
    send('H', "11=a|");
    send('F', "11=e|41=b|");
    send('F', "11=f|41=nothing|");
    send('H', "11=nothing|");
    EXPECT_THAT(replies(), ElementsAre("8 b I 4", "9 e 4", "9 f 8", "8 nothing I 8"));
}

TEST_F(Fix, ACancelThatLosesToAFillIsRejected) {
    open_order("a", 10);
    send('F', "11=b|41=a|");
    backend->report(1, ReportKind::fill, 10);
    EXPECT_THAT(replies(), ElementsAre("8 b 6 6", "8 a F 2", "9 b 2"));
}

TEST_F(Fix, AFillAfterTheOrdersEndIsReportedEvenIfTheClientHasLeft) {
    open_order("a", 10);
    open_order("b", 10);
    backend->report(1, ReportKind::cancelled);
    backend->report(2, ReportKind::fill, 10);
    backend->report(2, ReportKind::fill, 2);
    EXPECT_THAT(replies({11, 39, 14, 151}), ElementsAre("8 a 4 0 0", "8 b 2 10 0", "8 b 2 12 0"));
    session.reset();
    run();
    ASSERT_THAT(backend->open, IsEmpty());
    backend->report(1, ReportKind::fill, 3);
    run();
    log_on();
    send('2', "7=9|16=9|");
    EXPECT_THAT(replies({11, 150, 39, 14, 151}), ElementsAre("A", "8 a F 4 3 0"));
}

TEST_F(Fix, ABustOrCorrectionNamesItsFillEvenAfterTheOrdersEnd) {
    open_order("a", 10);
    backend->report(1, ReportKind::fill, 4);
    EXPECT_THAT(replies({150}), ElementsAre("8 F"));
    const std::string first = last[17];
    backend->report({backend->token(1), price_near(100), 4, ReportKind::busted, 1});
    backend->report({backend->token(1), price_near(101), 2, ReportKind::fill, 1});
    backend->report({backend->token(1), price_near(101), 4, ReportKind::corrected});
    EXPECT_THAT(replies({150, 19, 32, 6, 14, 151}), ElementsAre("8 G " + first + " 6 101 6 4"));
    const std::string second = last[17];
    backend->report(1, ReportKind::fill, 4);
    EXPECT_THAT(replies({150, 39, 14}), ElementsAre("8 F 2 10"));
    backend->report({backend->token(1), price_near(101), 6, ReportKind::busted});
    EXPECT_THAT(replies({150, 19, 39, 6, 14, 151}), ElementsAre("8 H " + second + " 4 100 4 0"));
}

TEST_F(Fix, ARepeatedClOrdIdIsNeverCheckedAgain) {
    open_order("a", 10);
    order("a", 10);
    order("a", 10, "97=Y|");
    resend(2, "a");
    EXPECT_THAT(replies(), ElementsAre("8 a 8 0", "8 a I 0"));
    EXPECT_EQ(backend->checked.size(), 1);
}

TEST_F(Fix, ReportsThatCameWhileTheClientWasAwayAreResent) {
    open_order("a", 10);
    session.reset();
    backend->report(1, ReportKind::fill, 10);
    run();
    start(102);
    log_on();
    send('2', "7=4|16=0|");
    EXPECT_THAT(replies(), ElementsAre("A", "8 a F 2", "4"));
}

TEST_F(Fix, AfterARestartOrdersAreSettledFromTheRecords) {
    open_order("rests", 10);
    order("lost", 10);
    order("traded", 10, "");
    send('D', "11=unanswered|38=10|20002=1000|" + bid_terms);
    const std::vector<Order> orders = backend->checked;
    start(102);
    log_on();
    order("unanswered", 10, "97=Y|");
    send('H', "11=unanswered|");
    EXPECT_THAT(replies(), ElementsAre("A", "j"));

    const Price price{101'000'000};
    backend->records[orders[0].id] = {.fate = Fate::approved, .reclaimed = true, .resting = 10};
    backend->records[orders[1].id] = {.fate = Fate::absent, .reclaimed = true};
    backend->records[orders[2].id] = {Fate::approved, true, {}, 0, 4, price};
    backend->records[orders[3].id] = {.fate = Fate::approved, .reclaimed = false};
    EXPECT_THAT(replies(),
                ElementsAre("8 lost 8 8", "8 traded 0 0", "8 traded F 1", "8 traded 4 4"));
    backend->records[orders[0].id] = {Fate::approved, true, {}, 0, 10, price};
    EXPECT_THAT(replies(), ElementsAre("8 rests F 2"));
    EXPECT_EQ(last[31], "101");
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(Fix, ACancelThatDiedWithItsGatewayIsSentAgain) {
    open_order("a", 10);
    send('F', "11=b|41=a|");
    const OrderId id = backend->checked.at(0).id;
    const Token token = backend->token(1);
    start(102);
    log_on();
    backend->records[id] = {.fate = Fate::approved, .reclaimed = true, .resting = 10};
    EXPECT_THAT(replies(), ElementsAre("A"));
    EXPECT_THAT(replies(), IsEmpty());
    EXPECT_THAT(backend->cancelled, ElementsAre(token));
    backend->records[id].resting = 0;
    EXPECT_THAT(replies(), ElementsAre("8 b 4 4"));
}

TEST_F(Fix, AnOrderSentWhileTheGatewayWasDownIsRejectedOnce) {
    start(102);
    ++sequence;
    log_on();
    EXPECT_THAT(replies(), ElementsAre("A", "2"));
    resend(2, "a");
    resend(2, "a");
    EXPECT_THAT(replies(), ElementsAre("8 a 8 8"));
    EXPECT_THAT(last[58], HasSubstr("refuse-unavailable: gateway_down"));
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(Fix, AReplacementInDoubtIsSettledFromTheRecords) {
    const Outcome resting{.fate = Fate::approved, .reclaimed = true, .resting = 10};
    const Outcome ended{.fate = Fate::approved, .reclaimed = true};
    const Outcome absent{.fate = Fate::absent, .reclaimed = true};
    const std::vector<std::tuple<Outcome, Outcome, std::string>> cases{
        {ended, resting, "8 r0 5 0"},
        {resting, absent, "refuse-unavailable: gateway_down"},
        {resting, ended, "approved, but not taken"},
        {ended, ended, "approved, but the order has ended"}};
    for (std::size_t number = 0; number < cases.size(); ++number) {
        open_order(fmt::format("o{}", number), 10);
        send('G', fmt::format("11=r{0}|41=o{0}|38=20|{1}", number, bid_terms));
        replies();
    }
    const std::vector<Order> orders = backend->checked;
    start(102);
    log_on();
    replies();
    for (std::size_t number = 0; number < cases.size(); ++number) {
        const auto& [old, replacement, told] = cases[number];
        backend->records[orders.at(2 * number).id] = old;
        backend->records[orders.at(2 * number + 1).id] = replacement;
        Message first = received().at(0);
        EXPECT_THAT(
            fmt::format("{} {} {} {} {}", first[35], first[11], first[150], first[39], first[58]),
            HasSubstr(told));
    }
}

TEST_F(Fix, AReplacementThatTheVenueHoldsStaysPendingThroughARestart) {
    open_order("a", 10);
    send('G', "11=b|41=a|38=5|" + bid_terms);
    const std::vector<Order> orders = backend->checked;
    const Token former = backend->token(1);
    const Answer amend{.token = backend->token(2)};
    start(102);
    log_on();
    backend->records[orders[0].id] = {Fate::approved, true, {}, 8, 2, Price{1'000'000}};
    backend->records[orders[1].id] = {Fate::approved, true, amend};
    backend->late_answers[orders[1].id] = lookup::LateAnswer::awaited;
    EXPECT_THAT(replies(), ElementsAre("A", "8 a F E"));
    backend->late_answers[orders[1].id] = lookup::LateAnswer::amended;
    EXPECT_THAT(replies(), ElementsAre("8 b 5 1"));
    send('F', "11=c|41=b|");
    EXPECT_THAT(replies(), ElementsAre("8 c 6 6"));
    EXPECT_THAT(backend->cancelled, testing::Each(former));
}

TEST_F(Fix, AReplacementThatTookEffectIsToldThoughItsOrderEndedBeforeTheRestart) {
    open_order("a", 10);
    send('G', "11=b|41=a|38=5|" + bid_terms);
    const std::vector<Order> orders = backend->checked;
    const Answer amend{.token = backend->token(2)};
    start(102);
    log_on();
    backend->records[orders[0].id] = {Fate::approved, true};
    backend->records[orders[1].id] = {Fate::approved, true, amend};
    backend->late_answers[orders[1].id] = lookup::LateAnswer::was_in_force;
    EXPECT_THAT(replies(), ElementsAre("A", "8 b 5 0", "8 b 4 4"));
}

TEST_F(Fix, AStopOrAMarketOrderIsToldTheLimitThatItWasGiven) {
    backend->worst_price = price_near(105);
    send('D', "11=market|1=A0|55=XYZ|54=1|40=1|38=1|");
    send('D', "11=stop|1=A0|55=XYZ|54=1|40=3|99=100|38=1|");
    order("limit", 1);
    EXPECT_THAT(replies({40, 44}), ElementsAre("8 1 105", "8 3 105", "8 99.5"));
    backend->acknowledge();
    replies();
    backend->worst_price = price_near(110);
    send('G', "11=higher|41=stop|1=A0|55=XYZ|54=1|40=3|99=104|38=1|");
    backend->acknowledge();
    backend->report(4, ReportKind::amended);
    EXPECT_THAT(replies({150, 44}), ElementsAre("8 E 105", "8 5 110"));
    start(102);
    log_on();
    send('H', "11=stop|");
    EXPECT_THAT(replies({40, 44}), ElementsAre("A", "8 3 110"));
}

TEST_F(Fix, AnUnsentOrderEndsAsItWasAnswered) {
    open_order("answered", 10);
    send('D', "11=unanswered|38=10|20002=1000|" + bid_terms);
    const std::vector<Order> orders = backend->checked;
    start(102);
    log_on();
    for (const Order& each : orders) {
        backend->records[each.id] = {.fate = Fate::unsent, .reclaimed = true};
    }
    EXPECT_THAT(replies(), ElementsAre("A", "8 answered 4 4", "8 unanswered 8 8"));
}

TEST_F(Fix, AReplacementThatARestoredBackupLacksIsFollowedAndCanBeCancelled) {
    open_order("a", 10);
    send('G', "11=b|41=a|38=20|" + bid_terms);
    replies();
    run();  // It saves that the reply was delivered.
    const auto backup = keepers.journals;
    backend->report(2, ReportKind::amended);
    backend->acknowledge();
    replies();
    send('G', "11=c|41=b|38=30|" + bid_terms);
    const std::vector<Order> orders = backend->checked;
    const std::array tokens{backend->token(2), backend->token(3)};
    stop();
    keepers.journals = backup;
    start(102);
    sequence = 0;
    log_on("141=Y|");

    for (const Order& each : orders) backend->records[each.id] = {Fate::approved, true};
    backend->records[orders.at(2).id] = {Fate::approved, true, {}, 26, 4, Price{1'000'000}};
    backend->amends[orders[0].id] = {{orders[1].id, tokens[0], 20}, {orders[2].id, tokens[1], 30}};
    EXPECT_THAT(replies(), ElementsAre("A", "B", "8 b 5 0", "8 b D 0", "8 b F 1"));
    EXPECT_EQ(last[38] + " " + last[151], "30 26");
    send('F', "11=d|41=b|");
    EXPECT_THAT(replies(), ElementsAre("8 d 6 6"));
    EXPECT_THAT(backend->cancelled, ElementsAre(tokens[1]));
    backend->records[orders[2].id].resting = 0;
    EXPECT_THAT(replies(), ElementsAre("8 d 4 4"));
    EXPECT_FALSE(last.contains(58));
}

TEST_F(Fix, AWrongPasswordOrASecondLogonLeavesTheSessionAlone) {
    const auto first = std::move(session);
    for (const std::string& secret : {std::string("not-the-right-secret!"), client.secret}) {
        session = service->accept({});
        feed(fix_text('A', 2, "firm", "98=0|108=30|141=Y|554=" + secret + "|"));
        EXPECT_TRUE(session->ended);
        EXPECT_THAT(session->output, IsEmpty());
    }
    EXPECT_FALSE(first->ended);
}

TEST_F(Fix, AnotherClientsAccountLooksUnknown) {
    client = test_clients[1];
    sequence = 0;
    log_on();
    send('D', "11=a|1=A1|55=XYZ|54=1|40=1|38=1|");
    EXPECT_THAT(replies(), ElementsAre("A", "8 a 8 8"));
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST(FixFraming, RefusesAsSoonAsItCanTell) {
    const std::string whole = fix_text('0', 1, "firm", "");
    for (std::size_t size = 0; size < whole.size(); ++size) {
        EXPECT_EQ(fix::message_size(whole.substr(0, size)), 0);
    }
    EXPECT_EQ(fix::message_size(whole + "8="), whole.size());
    for (const char* bad : {"G", "8=FIXT", "8=FIX.4.4\0019=5000", "8=FIX.4.4\0019=-"}) {
        EXPECT_EQ(fix::message_size(bad), std::nullopt) << bad;
    }
}

}  // namespace
}  // namespace headroom::frontend
