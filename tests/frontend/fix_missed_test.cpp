// What a FIX client missed while it, or its gateway, was away.
#include <gmock/gmock.h>

#include "fix/outbox.h"
#include "frontend/fix_rig.h"

namespace headroom::frontend {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class FixMissed : public testing::Test, public FixRig {
protected:
    FixMissed() {
        log_on();
        send('D', "11=a|1=A0|55=XYZ|54=1|40=2|44=99.5|38=10|");
        backend->acknowledge();
        EXPECT_THAT(replies({34}), ElementsAre("A 1", "8 2", "8 3"));
    }
    void miss_a_trade() {
        session.reset();
        backend->report(1, ReportKind::fill, 4);
        run();
    }
    // It leaves the gateway, but nothing shows that it has arrived.
    void send_a_trade_unconfirmed() {
        backend->report(1, ReportKind::fill, 4);
        run();
        session->unconfirmed = std::exchange(session->output, {}).size();
    }
    std::vector<std::string> reset() {
        sequence = 0;
        log_on("141=Y|");
        return replies({34, 97, 150, 32});
    }
};

TEST_F(FixMissed, AResetDoesNotSwallowATradeThatWasNeverSent) {
    miss_a_trade();
    log_on();  // It asks for no resend.
    start(102);
    start(103);
    EXPECT_THAT(reset(), ElementsAre("A 1", "8 2 Y F 4"));
    EXPECT_THAT(reset(), ElementsAre("A 1"));
}

TEST_F(FixMissed, NorOneThatWaitedForTheKeepersWhenTheGatewayStopped) {
    keepers.holds_syncs = true;
    backend->report(1, ReportKind::fill, 4);
    EXPECT_THAT(replies(), IsEmpty());
    start(102);
    EXPECT_THAT(reset(), ElementsAre("A 1", "8 2 Y F 4"));
    EXPECT_THAT(reset(), ElementsAre("A 1"));
}

TEST_F(FixMissed, NorOneThatWaitedForTheSocketWhenTheGatewayCrashed) {
    backend->report(1, ReportKind::fill, 4);
    run();
    crash();
    start(102);
    EXPECT_THAT(reset(), ElementsAre("A 1", "8 2 Y F 4", "B 3"));
}

TEST_F(FixMissed, NorOneThatIsLostWithEachConnectionInTurn) {
    send_a_trade_unconfirmed();
    log_on();
    send('2', "7=4|16=0|");
    sequence = 0;
    log_on("141=Y|");
    transcript.clear();
    EXPECT_THAT(reset(), ElementsAre("A 1", "8 2 Y F 4"));
    EXPECT_EQ(transcript.find("\00197="), transcript.rfind("\00197="));
}

TEST_F(FixMissed, AResetRepeatsNothingThatTheClientHasSinceShownThatItHas) {
    const std::vector<std::function<void()>> proofs{
        [&] { pass(2s), send('0', ""); }, [&] { pass(2s), send('5', ""); },
        [&] { send('2', fmt::format("7={}|16=0|", last[34])); },
        [&] { log_on(fmt::format("789={}|", last[34])); }};
    for (const auto& prove : proofs) {
        send_a_trade_unconfirmed();
        log_on();
        EXPECT_THAT(replies({}), ElementsAre("A"));
        run();
        prove();
        EXPECT_THAT(reset(), ElementsAre("A 1"));
    }
}

TEST_F(FixMissed, AClientThatMeetsAGapWithALogoutAndAResetGetsItsTrade) {
    send_a_trade_unconfirmed();
    log_on();
    EXPECT_THAT(replies({34}), ElementsAre("A 5"));
    run();
    send('5', "");
    EXPECT_THAT(reset(), ElementsAre("A 1", "8 2 Y F 4"));
}

TEST_F(FixMissed, ButSilenceShowsNothingOfATradeThatNeverLeft) {
    miss_a_trade();
    log_on();
    replies();
    run();
    pass(2s);
    send('0', "");
    EXPECT_THAT(reset(), ElementsAre("A 1", "8 2 Y F 4"));
}

TEST_F(FixMissed, AResetWithinAConnectionRepeatsNothingThatIsOnItsWay) {
    backend->report(1, ReportKind::fill, 4);
    run();
    sequence = 0;
    send('A', "98=0|108=30|141=Y|");
    EXPECT_THAT(replies({34, 97, 150}), ElementsAre("8 4 F", "A 1"));
}

TEST_F(FixMissed, NorDoesItRepeatOneThatWasResent) {
    miss_a_trade();
    log_on();
    send('2', "7=4|16=0|");
    EXPECT_THAT(replies({34, 150}), ElementsAre("A 5", "8 4 F", "4 5"));
    start(102);
    EXPECT_THAT(reset(), ElementsAre("A 1"));
}

TEST_F(FixMissed, ALogonMaySayWhichMessageItExpectsNext) {
    miss_a_trade();
    log_on("789=4|");
    EXPECT_THAT(replies({34, 43, 150}), ElementsAre("A 5", "8 4 Y F", "4 5 Y"));
    log_on("789=6|");
    EXPECT_THAT(replies({34}), ElementsAre("A 6"));
    log_on("789=8|");
    EXPECT_THAT(replies({}), ElementsAre("5"));
    EXPECT_TRUE(session->ended);
}

TEST_F(FixMissed, AFillAfterTheOrdersEndAndARestartIsToldOnce) {
    backend->report(1, ReportKind::cancelled);
    EXPECT_THAT(replies(), ElementsAre("8 a 4 4"));
    const OrderId id = backend->checked.at(0).id;
    start(102);
    log_on();
    backend->records[id] = {Fate::approved, true};
    EXPECT_THAT(replies(), ElementsAre("A"));
    backend->records[id] = {Fate::approved, true, {}, 0, 4, Price{99'000'000}};
    EXPECT_THAT(replies({150, 39, 32, 31}), ElementsAre("8 F 4 4 99"));
    EXPECT_THAT(replies(), IsEmpty());
}

TEST_F(FixMissed, AFillAndACancelAreToldThoughTheFormerHolderIsNeverGivenUp) {
    const OrderId id = backend->checked.at(0).id;
    const Token token = backend->token(1);
    start(102);
    backend->records[id] = {Fate::approved};
    log_on();
    send('F', "11=c|41=a|55=XYZ|54=1|");
    EXPECT_THAT(replies({150}), ElementsAre("A", "8 6"));
    backend->report({token, {}, 6, ReportKind::cancelled});
    for (int turn = 0; turn < 50; ++turn) pass(100ms);
    EXPECT_THAT(replies(), IsEmpty()) << "four lots have filled, and are not booked yet";
    backend->records[id].filled = 4;
    for (int turn = 0; turn < 10; ++turn) pass(10ms);
    EXPECT_THAT(replies({150, 14}), ElementsAre("8 F 4", "8 4 4"));
    backend->records[id].reclaimed = true;
    for (int turn = 0; turn < 10; ++turn) pass(10ms);
    EXPECT_THAT(replies(), IsEmpty());
}

TEST_F(FixMissed, ALateFillOfARejectedOrderIsToldAfterARestart) {
    const OrderId id = backend->checked.at(0).id;
    backend->report(1, ReportKind::rejected, 10);
    EXPECT_THAT(replies(), ElementsAre("8 a 8 8"));
    start(102);
    backend->records[id] = {Fate::approved, true};
    log_on();
    EXPECT_THAT(replies(), ElementsAre("A"));
    backend->records[id].filled = 4;
    EXPECT_THAT(replies({150, 39, 32, 58}), ElementsAre("8 F 4 4"));
}

TEST_F(FixMissed, ATradeThatASuccessorRepeatsKeepsItsFlagThroughAnotherCrash) {
    for (int each = 0; each < 2000; ++each)
        send('D', fmt::format("11=o{}|1=A0|55=XYZ|54=1|40=2|44=99.5|38=10|", each));
    backend->acknowledge();
    replies();
    keepers.holds_syncs = true;
    backend->report(1, ReportKind::fill, 4);
    run();
    keepers.save();
    ASSERT_THAT(replies({97, 150}), ElementsAre("8 F"));
    const int heard = std::stoi(last[34]);
    crash();
    start(102);
    // It gets no further with its rewrite than to number that Trade, and to save the number.
    keepers.holds_syncs = true;
    for (int turn = 0; turn < 3; ++turn) service->on_tick(now), service->on_turn(), keepers.save();
    crash();
    start(103);
    log_on();
    pass(1s), feed("");  // The records say nothing of its next names.
    replies();
    send('2', fmt::format("7={}|16=0|", heard + 1));
    EXPECT_THAT(replies({97, 150}), testing::Contains("8 Y F"));
}

TEST_F(FixMissed, AFillAfterARestartDoesNotWaitForARoundOfAllOrders) {
    for (int each = 0; each < 400; ++each)
        send('D', fmt::format("11=o{}|1=A0|55=XYZ|54=1|40=2|44=99.5|38=10|", each));
    backend->acknowledge();
    replies();
    const std::vector<Order> orders = backend->checked;
    questions_max = 4;
    start(102);
    for (const Order& each : orders) backend->records[each.id] = {Fate::approved, true, {}, 10};
    log_on();
    replies();
    Outcome& outcome = backend->records[orders.at(299).id];
    outcome.filled = 3, outcome.resting = 7;
    backend->changed = {300, 9999};
    EXPECT_THAT(replies({11, 150, 32}), ElementsAre("8 o298 F 3"));
    for (int turn = 0; turn < 200; ++turn) EXPECT_THAT(replies(), IsEmpty());
}

TEST_F(FixMissed, EachFillBustAndCorrectionAfterARestartIsToldOnce) {
    const Token token = backend->token(1);
    const OrderId id = backend->checked.at(0).id;
    std::vector<Report> trades{{token, price_near(100), 2},
                               {token, price_near(99), 3},
                               {token, price_near(100), 2, ReportKind::busted}};
    for (const Report& trade : trades) backend->report(trade);
    const std::string second = received().at(1)[17];
    start(102);
    log_on();
    trades.insert(trades.end(), {{token, price_near(100), 2},
                                 {token, price_near(98), 1},
                                 {token, price_near(100), 2, ReportKind::busted},
                                 {token, price_near(99), 3, ReportKind::busted, 1},
                                 {token, price_near(97), 1, ReportKind::fill, 1},
                                 {token, price_near(97), 3, ReportKind::corrected}});
    backend->trades[id] = trades;
    backend->records[id] = {Fate::approved, true, {}, 1};
    EXPECT_THAT(replies({150, 32, 31, 14}),
                ElementsAre("A", "8 F 2 100 5", "8 F 1 98 6", "8 H 2 100 4", "8 G 4 97 5"));
    EXPECT_EQ(last[19], second);
    start(103);
    log_on();
    backend->trades[id] = trades;
    backend->records[id] = {Fate::approved, true, {}, 1};
    EXPECT_THAT(replies(), ElementsAre("A"));
}

TEST_F(FixMissed, ABustIsToldHoursAfterItsOrdersEndAndARestart) {
    const Report fill{backend->token(1), price_near(100), 10};
    const OrderId id = backend->checked.at(0).id;
    backend->report(fill);
    replies();
    session.reset();
    pass(8h);
    start(102);
    log_on();
    backend->records[id] = {Fate::approved, true};
    backend->trades[id] = {fill, {fill.token, fill.price, 10, ReportKind::busted}};
    EXPECT_THAT(replies({150, 14}), ElementsAre("A", "8 H 0"));
}

TEST_F(FixMissed, OnlyItsNewFillsAreToldOnceAnOrdersOldPacksAreMovedAway) {
    const Report fill{backend->token(1), price_near(100), 2};
    const OrderId id = backend->checked.at(0).id;
    for (int count = 0; count < 2; ++count) backend->report(fill);
    replies();
    start(102);
    log_on();
    backend->records[id] = {Fate::approved, true};
    backend->trades[id] = {fill, fill};
    backend->filled_before = 5;
    EXPECT_THAT(replies(), ElementsAre("A")) << "while a fill that it never had is in them";
    backend->filled_before = 2;
    EXPECT_THAT(replies({150, 14}), ElementsAre("8 F 6", "8 4 6"));
}

TEST_F(FixMissed, NoTradeIsGapFilledHoweverManyMessagesHaveFollowedIt) {
    backend->report(1, ReportKind::fill, 1);
    replies();
    for (std::size_t count = 0; count < fix::ServiceOptions::usual_resendable_max + 10; ++count) {
        send('H', "11=nothing|");
        session->output.clear();
    }
    run();
    session.reset();
    pass(1h);
    start(102);
    log_on();
    send('2', "7=1|16=6|");
    EXPECT_THAT(replies({34, 150}), ElementsAre(testing::StartsWith("A"), "4 1", "8 4 F", "4 5"));
}

TEST_F(FixMissed, NorIsAnythingThatTheClientHasNotHadAfterADay) {
    session.reset();
    constexpr int count = fix::ServiceOptions::usual_resendable_max + 10;
    for (int number = 0; number < count; ++number) backend->report(1, ReportKind::fill, 1);
    run();
    pass(25h);
    start(102);
    log_on("789=4|");
    std::vector<std::string> heard;
    for (std::size_t before = SIZE_MAX; std::exchange(before, heard.size()) != heard.size();) {
        std::ranges::copy(replies({150}), std::back_inserter(heard));
        feed("");
    }
    EXPECT_EQ(std::ranges::count(heard, "8 F"), count);
}

TEST_F(FixMissed, AnOrderThatWasSavedAgainDoesNotKeepOthersFromBeingForgotten) {
    backend->report(1, ReportKind::cancelled);
    replies();
    send('D', "11=b|1=A0|55=XYZ|54=1|40=2|44=99.5|38=5000|");
    replies();
    session.reset();
    pass(23h);
    backend->report(1, ReportKind::fill, 1);
    run();
    pass(2h);
    log_on();
    replies();
    send('H', "11=a|");
    send('H', "11=b|");
    EXPECT_THAT(replies({11, 37}), ElementsAre(testing::Not("8 a NONE"), "8 b NONE"));
}

TEST_F(FixMissed, EndedOrdersAreTakenUpAFewAtATimeAndNoneIsLeftOut) {
    backend->report(1, ReportKind::cancelled);
    const OrderId id = backend->checked.at(0).id;
    replies();
    for (int number = 0; number < 1200; ++number) {
        send('D', fmt::format("11=r{}|1=nobody|55=XYZ|54=1|40=1|38=1|", number));
    }
    replies();
    session.reset();
    pass(20min);
    start(102);
    backend->records[id] = {Fate::approved, true, {}, 0, 4, Price{99'000'000}};
    log_on();
    EXPECT_THAT(replies({150}), ElementsAre("A"));
    for (int page = 0; page < 4; ++page) run();
    EXPECT_THAT(replies({150}), ElementsAre("8 F"));
}

}  // namespace
}  // namespace headroom::frontend
