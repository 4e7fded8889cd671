// The real client and server over loopback, in one thread, in front of a scripted cluster.
#include <gmock/gmock.h>

#include "client/protocol.h"
#include "frontend/site.h"
#include "headroom/client.h"
#include "runtime/clock.h"
#include "runtime/socket.h"
#include "runtime/windows.h"

namespace headroom::frontend {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Binary : public testing::Test, public ClientListener {
protected:
    void log_in(std::size_t who = 0) {
        client.emplace(ClientOptions{{first.address.text(), second.address.text()},
                                     test_clients[who].name,
                                     test_clients[who].secret,
                                     60s},
                       *this);
        until([&] { return client->connected(); });
        run_for(20ms);
    }

    void turn() {
        for (Site* site : {&first, &second}) {
            if (site->server) site->server->turn({});
        }
        if (client) client->poll(100us);
    }
    void until(const std::function<bool()>& done) {
        const Instant deadline = runtime::now() + 20s;
        while (!done() && runtime::now() < deadline) turn();
        ASSERT_TRUE(done());
    }
    void run_for(Duration time) {
        const Instant end = runtime::now() + time;
        for (int turns = 0; turns < 20 || runtime::now() < end; ++turns) turn();
    }
    std::vector<std::string> next_events(std::size_t count) {
        until([&] { return events.size() >= count; });
        return std::exchange(events, {});
    }
    OrderId submit(Order order, Duration patience = {}) {
        return client->submit(order, patience).value();
    }

    void on_answer(const Order& order, const Answer& answer) override {
        events.push_back(fmt::format("{} {}", order.id.sequence, name_of(answer.reason)));
    }
    void on_acknowledged(const Order& order, const Answer& /*answer*/) override {
        events.push_back(fmt::format("{} saved", order.id.sequence));
    }
    void on_lost(const Order& order, const Answer& /*answer*/) override {
        events.push_back(fmt::format("{} lost", order.id.sequence));
    }
    void on_report(const Report& report) override {
        events.push_back(fmt::format("report {} {}", report.token.serial, report.quantity));
    }
    void on_outcome(const OrderId& /*id*/, const Outcome& /*outcome*/) override { ++outcomes; }
    void on_cancel_refused(const Token& /*token*/, Reason reason) override {
        events.push_back(fmt::format("cancel {}", name_of(reason)));
    }

    Site first{101};
    Site second{102};
    std::optional<Client> client;
    std::vector<std::string> events;
    int outcomes = 0;
};

TEST_F(Binary, AnswerAcknowledgementAndReportsAreKeptApart) {
    log_in();
    submit({.quantity = 5});
    submit({.quantity = 5000});
    EXPECT_THAT(next_events(2), ElementsAre("1 none", "2 no_headroom"));
    EXPECT_EQ(client->unsettled(), 1);
    first.backend.acknowledge();
    first.backend.report(1, ReportKind::fill, 5);
    EXPECT_THAT(next_events(2), ElementsAre("1 saved", "report 1 5"));
    EXPECT_EQ(client->unsettled(), 0);
}

// So many frames that the chatter's sizes stay apart, and none gets smaller.
template <class Message>
std::size_t frames_for(std::size_t bytes) {
    return bytes / (sizeof(client::FrameHeader) + sizeof(Message)) + 1 + bytes % 2;
}

TEST_F(Binary, LightTrafficLeavesTheGatewayRoomForABurst) {
    log_in();
    std::size_t sends = 0;
    const auto send = [&](std::size_t bytes) {
        for (auto left = frames_for<client::Submit>(bytes); left > 0; --left) {
            submit({.quantity = 5000});
        }
        client->poll();
        if (++sends % 4 == 0) until([&] { return client->unsettled() == 0; });
    };
    send(30000);  // It makes the later segments larger.
    runtime::chatter(send);
    runtime::expect_windows_of_a_segment();
}

TEST_F(Binary, LightTrafficLeavesTheClientRoomForABurst) {
    log_in();
    submit({.quantity = 5});
    next_events(1);
    runtime::chatter([&](std::size_t bytes) {
        const std::size_t count = frames_for<client::Reported>(bytes);
        for (auto left = count; left > 0; --left) first.backend.report(1, ReportKind::fill, 0);
        next_events(count);
    });
    runtime::expect_windows_of_a_segment();
}

TEST_F(Binary, APatientOrderDoesNotHoldUpLaterOnes) {
    log_in();
    submit({.quantity = 5}, 10ms);
    submit({.quantity = 5});
    EXPECT_THAT(next_events(1), ElementsAre("2 none"));
    first.backend.answer_waiting();
    EXPECT_THAT(next_events(1), ElementsAre("1 none"));
    first.backend.acknowledge();
    EXPECT_THAT(next_events(2), ElementsAre("2 saved", "1 saved"));
}

TEST_F(Binary, AWrongSecretIsRefused) {
    client.emplace(ClientOptions{{first.address.text()}, "firm", "not-the-right-secret"}, *this);
    until([&] { return !client->last_error().empty(); });
    EXPECT_THAT(client->last_error(), HasSubstr("wrong name or secret"));
    EXPECT_FALSE(client->submit({.quantity = 1}));
}

TEST_F(Binary, AClientTradesOnlyItsOwnAccountsAndDesks) {
    log_in();
    submit({.account = AccountId{1}, .quantity = 1});
    next_events(1);
    log_in(1);
    for (const std::uint32_t account : {0, 1, 2, 4'000'000}) {
        submit({.account = AccountId{account}, .quantity = 1});
    }
    ASSERT_TRUE(client->cancel(first.backend.token(1)));
    EXPECT_THAT(next_events(5), ElementsAre("1 none", "2 not_permitted", "3 none",
                                            "4 not_permitted", "cancel not_permitted"));
    EXPECT_THAT(first.backend.cancelled, IsEmpty());
}

TEST_F(Binary, ACancelOfADeadGatewaysOrderGoesThroughAnotherUnderItsAccount) {
    log_in(1);
    const Token adopted{Incarnation{100}, 9, Money{7}};
    for (const AccountId account : {any_account, AccountId{1}, AccountId{2}, AccountId{0}}) {
        ASSERT_TRUE(client->cancel(adopted, account));
    }
    EXPECT_THAT(next_events(2), ElementsAre("cancel not_permitted", "cancel not_permitted"));
    run_for(10ms);
    ASSERT_THAT(first.backend.cancelled_for, ElementsAre(AccountId{2}, AccountId{0}));
    const std::vector<Token>& sent = first.backend.cancelled;
    first.backend.report({.token = sent[1], .quantity = 5, .kind = ReportKind::cancelled});
    EXPECT_THAT(next_events(1), ElementsAre("report 9 5"));
    first.backend.report({.token = sent[0], .kind = ReportKind::cancel_rejected});
    EXPECT_THAT(next_events(1), ElementsAre("cancel invalid_order"));
}

TEST_F(Binary, ACancelThatABreakSwallowedIsSentAgainAndAMassCancelIsRefused) {
    second.server.reset();
    log_in();
    submit({.quantity = 5});
    next_events(1);
    first.backend.acknowledge();
    next_events(1);
    ASSERT_TRUE(client->cancel(first.backend.token(1)));
    ASSERT_TRUE(client->cancel_all(AccountId{0}));
    first.server.reset();
    first.listen();
    until([&] { return !first.backend.cancelled.empty(); });
    first.backend.report(1, ReportKind::cancelled, 5);
    EXPECT_THAT(next_events(2), ElementsAre("cancel gateway_down", "report 1 5"));
    EXPECT_THAT(first.backend.mass_cancels, IsEmpty());
}

TEST_F(Binary, ACancelIsNotRefusedWhileItsOrderMayStillArrive) {
    log_in();
    const OrderId id = submit({.quantity = 5});
    next_events(1);
    const Token token = first.backend.token(1);
    first.server.reset();
    ASSERT_TRUE(client->cancel(token));
    until([&] { return second.backend.cancelled.size() == 1; });
    second.backend.report({.token = token, .kind = ReportKind::cancel_rejected});
    run_for(100ms);
    EXPECT_THAT(events, IsEmpty());

    second.backend.records[id] = {Fate::approved, true, {.reason = Reason::none}, 5};
    until([&] { return second.backend.cancelled.size() == 2; });
    second.backend.report({.token = token, .quantity = 5, .kind = ReportKind::cancelled});
    EXPECT_THAT(next_events(2), ElementsAre("1 saved", "report 1 5"));
}

TEST_F(Binary, ACancelThroughAnotherGatewayIsReportedOnceThoughTheFirstComesBack) {
    log_in();
    for (int order = 0; order < 2; ++order) submit({.quantity = 5});
    next_events(2);
    first.backend.acknowledge();
    next_events(2);
    const Token token = first.backend.token(1);
    first.server.reset();
    ASSERT_TRUE(client->cancel(token));
    until([&] { return second.backend.cancelled.size() == 1; });
    second.backend.report({.token = token, .quantity = 5, .kind = ReportKind::cancelled});
    EXPECT_THAT(next_events(1), ElementsAre("report 1 5"));

    first.backend.report(1, ReportKind::cancelled, 5);
    first.backend.report(2, ReportKind::cancelled, 4);
    first.listen();
    EXPECT_THAT(next_events(1), ElementsAre("report 2 4"));
}

// Its order has been amended twice, and the first gateway has gone before the last amend's report.
class BinaryAfterAmends : public Binary {
protected:
    void SetUp() override {
        log_in();
        for (int order = 0; order < 2; ++order) submit({.quantity = 5});
        submit({.quantity = 6, .replaces = {first.backend.token(2), 5}});
        next_events(3);
        first.backend.report(3, ReportKind::amended, 6);
        next_events(1);
        submit({.quantity = 7, .replaces = {first.backend.token(3), 6}});
        next_events(1);
        first.backend.acknowledge();
        next_events(4);
    }
    void cancel_elsewhere(std::uint64_t serial) {
        const Token token = first.backend.token(serial);
        first.server.reset();
        ASSERT_TRUE(client->cancel(token));
        until([&] { return second.backend.cancelled.size() == 1; });
        second.backend.report({.token = token, .quantity = 7, .kind = ReportKind::cancelled});
    }
    void come_back() {
        first.backend.report(4, ReportKind::cancelled, 7);
        first.backend.report(1, ReportKind::cancelled, 5);
        first.listen();
    }
};

TEST_F(BinaryAfterAmends, ACancelByAnEarlierTokenThroughAnotherGatewayIsReportedOnce) {
    first.backend.report(4, ReportKind::amended, 7);
    next_events(1);
    cancel_elsewhere(2);
    EXPECT_THAT(next_events(1), ElementsAre("report 2 7"));
    come_back();
    EXPECT_THAT(next_events(1), ElementsAre("report 1 5"));
}

TEST_F(BinaryAfterAmends, ACancelsAnswerDoesNotOvertakeAnAmends) {
    cancel_elsewhere(3);
    run_for(20ms);
    EXPECT_THAT(events, IsEmpty());
    first.backend.report(4, ReportKind::amended, 7);
    come_back();
    EXPECT_THAT(next_events(3), ElementsAre("report 4 7", "report 4 7", "report 1 5"));
}

TEST_F(Binary, AnAmendRestsOnTheGatewaysOwnViewOfTheOldOrder) {
    log_in();
    submit({.quantity = 5});
    Token dearer = first.backend.token(1);
    dearer.unit_charge = Money{1'000'000};
    submit({.quantity = 9, .replaces = {dearer, 5}});
    submit({.account = AccountId{1}, .quantity = 9, .replaces = {first.backend.token(1), 5}});
    submit({.quantity = 9, .replaces = {first.backend.token(1), 9}});
    submit({.quantity = 8, .replaces = {first.backend.token(1), 5}});
    EXPECT_THAT(next_events(5), ElementsAre("1 none", "2 invalid_order", "3 invalid_order",
                                            "4 none", "5 invalid_order"));
    EXPECT_EQ(first.backend.checked.back().replaces.quantity, 5);

    ASSERT_TRUE(client->cancel(first.backend.token(1)));
    until([&] { return first.backend.cancelled.size() == 2; });
    EXPECT_EQ(first.backend.cancelled.back(), first.backend.token(2));
}

TEST_F(Binary, AfterABreakTheLivingGatewaySettlesDoubtsAndRepeatsReports) {
    log_in();
    submit({.quantity = 5});
    next_events(1);
    submit({.quantity = 5});  // It never arrives.
    first.server.reset();
    first.backend.acknowledge();
    first.backend.report(1, ReportKind::fill, 2);
    first.listen();
    EXPECT_THAT(next_events(3), ElementsAre("report 1 2", "1 saved", "2 gateway_down"));
    EXPECT_EQ(first.backend.checked.size(), 1);
    EXPECT_THAT(second.backend.checked, IsEmpty());
}

TEST_F(Binary, AnAnswerThatABreakSwallowedComesBeforeItsOrdersReports) {
    second.server.reset();
    log_in();
    submit({.quantity = 5}, 10ms);
    submit({.quantity = 5}, 10ms);
    until([&] { return first.backend.checked.size() == 2; });
    submit({.quantity = 5});  // These two never arrive.
    submit({.quantity = 5});
    first.server.reset();
    first.backend.answer_waiting();
    first.backend.report(1, ReportKind::fill, 2);
    first.backend.report(2, ReportKind::cancelled, 5);
    first.listen();
    std::vector<std::string> heard = next_events(6);
    EXPECT_EQ(std::erase(heard, "3 gateway_down") + std::erase(heard, "4 gateway_down"), 2);
    EXPECT_THAT(heard, ElementsAre("1 none", "2 none", "report 1 2", "report 2 5"));
    first.backend.acknowledge();
    EXPECT_THAT(next_events(2), ElementsAre("1 saved", "2 saved"));
    EXPECT_EQ(first.backend.checked.size(), 2);
}

TEST_F(Binary, AfterAFailoverOnlyTheRecordsSettleDoubts) {
    log_in();
    const OrderId lost = submit({.quantity = 5});
    next_events(1);
    const OrderId live = submit({.quantity = 5});
    const OrderId absent = submit({.quantity = 5});
    first.server.reset();
    run_for(200ms);
    EXPECT_THAT(events, IsEmpty());

    second.backend.records[lost] = second.backend.records[absent] = {Fate::absent, true};
    second.backend.records[live] = {Fate::approved, true, {.reason = Reason::none}};
    EXPECT_THAT(next_events(4), ElementsAre("1 lost", "2 none", "2 saved", "3 gateway_down"));
    EXPECT_THAT(second.backend.checked, IsEmpty());
    EXPECT_EQ(submit({.quantity = 5}).connection.incarnation, second.backend.life);
}

TEST_F(Binary, ANewIncarnationTakesNoOrderOfTheOldOne) {
    second.server.reset();
    log_in();
    const OrderId old = submit({.quantity = 5}, 10ms);
    until([&] { return !first.backend.checked.empty(); });
    first.backend.restart(103);
    first.backend.records[old] = {Fate::absent, true};
    EXPECT_THAT(next_events(1), ElementsAre("1 gateway_down"));
    EXPECT_EQ(submit({.quantity = 5}).connection.incarnation, Incarnation{103});
}

TEST_F(Binary, ACutOffGatewayKeepsItsClientsAndRefusesTheirOrders) {
    second.server.reset();
    log_in();
    const OrderId unsaved = submit({.quantity = 5});
    next_events(1);
    first.backend.is_ready = false;
    first.backend.restart(103);
    first.backend.records[unsaved] = {Fate::absent, true};
    EXPECT_THAT(next_events(1), ElementsAre("1 lost"));
    EXPECT_EQ(submit({.quantity = 5}).connection, unsaved.connection);
    ASSERT_TRUE(client->cancel(first.backend.token(1)));
    EXPECT_THAT(next_events(2), ElementsAre("2 lease_expired", "cancel gateway_down"));

    log_in();
    const OrderId newcomer = submit({.quantity = 5});
    EXPECT_THAT(next_events(1), ElementsAre("1 lease_expired"));
    EXPECT_EQ(newcomer.connection.incarnation, Incarnation{101});
    EXPECT_NE(newcomer.connection, unsaved.connection);
    EXPECT_EQ(first.backend.checked.size(), 1);

    first.backend.is_ready = true;
    until([&] { return !client->connected(); });
    until([&] { return client->connected(); });
    EXPECT_EQ(submit({.quantity = 5}).connection.incarnation, Incarnation{103});
    EXPECT_THAT(next_events(1), ElementsAre("2 none"));
}

TEST_F(Binary, ACancelThatOutlivesItsIncarnationHasOneAnswer) {
    log_in();
    submit({.quantity = 5});
    next_events(1);
    first.backend.acknowledge();
    next_events(1);
    const Token token = first.backend.token(1);
    ASSERT_TRUE(client->cancel(token));
    until([&] { return !first.backend.cancelled.empty(); });
    first.backend.is_ready = false;
    first.backend.restart(103);
    until([&] { return !second.backend.cancelled.empty(); });
    first.backend.report({.token = token, .quantity = 5, .kind = ReportKind::cancelled});
    EXPECT_THAT(next_events(1), ElementsAre("report 1 5"));
    second.backend.report({.token = token, .kind = ReportKind::cancel_rejected});
    submit({.quantity = 5});
    EXPECT_THAT(next_events(1), ElementsAre("2 none"));
}

TEST_F(Binary, AnOrderForAnothersAccountIsSettledAfterABreak) {
    second.server.reset();
    log_in(1);
    submit({.account = AccountId{1}, .quantity = 5});
    first.server.reset();
    first.listen();
    EXPECT_THAT(next_events(1), ElementsAre("1 gateway_down"));

    const OrderId absent = submit({.account = AccountId{1}, .quantity = 5});
    const OrderId anothers{{Incarnation{100}, 1}, 1};
    first.server.reset();
    first.backend.restart(103);
    first.backend.records[absent] = {Fate::absent, true};
    first.backend.records[anothers] = {Fate::approved, true, {.reason = Reason::none}};
    client->inquire(anothers, AccountId{1});
    first.listen();
    EXPECT_THAT(next_events(1), ElementsAre("2 gateway_down"));
    until([&] { return outcomes >= 2; });
    run_for(100ms);
    EXPECT_EQ(outcomes, 2);
}

TEST_F(Binary, AClientThatPollsSeldomAnswersTheGreetingInThePollThatReadsIt) {
    client.emplace(
        ClientOptions{{first.address.text()}, test_clients[0].name, test_clients[0].secret, 60s},
        *this);
    for (int polls = 0; polls < 2; ++polls) {
        client->poll();
        const Instant next_poll = runtime::now() + 100ms;
        for (int turns = 0; turns < 20 || runtime::now() < next_poll; ++turns)
            first.server->turn(1ms);
    }
    client.reset();
    const Instant deadline = runtime::now() + 20s;
    while (first.backend.open.empty() && runtime::now() < deadline) first.server->turn(1ms);
    EXPECT_EQ(first.backend.open.size(), 1);
}

TEST_F(Binary, AClientPrefersAnyOtherGatewayToOneThatWasGivenUp) {
    log_in();
    first.backend.is_ready = false;
    first.backend.restart(103);
    until([&] { return client->last_error().ends_with("cut off from the cluster"); });
    EXPECT_EQ(submit({.quantity = 5}).connection.incarnation, second.backend.life);
}

TEST_F(Binary, AGatewayThatWasCutOffBeforeItsFirstClientStillTakesTheLogin) {
    second.server.reset();
    turn();
    first.backend.is_ready = false;
    log_in();
    EXPECT_EQ(submit({.quantity = 5}).connection.incarnation, first.backend.life);
}

TEST_F(Binary, AFillAfterTheOrdersEndIsPassedOn) {
    log_in();
    submit({.quantity = 5});
    next_events(1);
    first.backend.report(1, ReportKind::cancelled, 5);
    first.backend.report(1, ReportKind::fill, 2);
    EXPECT_THAT(next_events(2), ElementsAre("report 1 5", "report 1 2"));
}

TEST_F(Binary, AShortSaleReachesTheCheckWithItsMark) {
    log_in();
    submit({.side = Side::sell, .quantity = 5, .short_sale = ShortSale::exempt});
    next_events(1);
    EXPECT_EQ(first.backend.checked.at(0).short_sale, ShortSale::exempt);
}

TEST_F(Binary, AHandlingReachesTheCheckAndAnAmendMustKeepItsKind) {
    log_in();
    const Handling handling{.stop_price = Price{5},
                            .display_quantity = 3,
                            .time_in_force = TimeInForce::good_till_cancelled,
                            .cancel_on_disconnect = true};
    submit({.quantity = 5, .handling = handling});
    submit({.quantity = 6, .replaces = {first.backend.token(1)}});
    submit({.quantity = 6, .replaces = {first.backend.token(1)}, .handling = handling});
    EXPECT_THAT(next_events(3), ElementsAre("1 none", "2 invalid_order", "3 none"));
    for (const Order& order : first.backend.checked) EXPECT_EQ(order.handling, handling);
}

TEST_F(Binary, AMassCancelIsHeldToTheClientsAccountsAndTakesOrdersThatWait) {
    log_in(1);
    submit({.quantity = 5}, 1s);
    submit({.account = AccountId{2}, .quantity = 5}, 1s);
    ASSERT_TRUE(client->cancel_all(AccountId{1}));
    ASSERT_TRUE(client->cancel_all(AccountId{0}, InstrumentId{9}));
    EXPECT_EQ(client->cancel_all(AccountId{0}).value().serial, 3);
    until([&] { return !first.backend.mass_cancels.empty(); });
    first.backend.report({{first.backend.life, 1}, {}, 7, ReportKind::mass_cancelled});
    first.backend.answer_waiting();
    EXPECT_THAT(next_events(5), ElementsAre("cancel not_permitted", "cancel unknown_instrument",
                                            "report 3 7", "1 none", "2 none"));
    until([&] { return !first.backend.cancelled.empty(); });
    EXPECT_THAT(first.backend.cancelled, ElementsAre(first.backend.token(2)));
    EXPECT_THAT(first.backend.mass_cancels, ElementsAre(std::pair(AccountId{0}, any_instrument)));
}

TEST_F(Binary, AClientMayHaveAllButItsLastingOrdersCancelledWhenItLeaves) {
    Credentials careful = test_clients[0];
    careful.cancel_on_disconnect = true;
    first.permits[0] = Permit(careful, first.backend);
    log_in();
    submit({.quantity = 5, .handling = {.time_in_force = TimeInForce::good_till_cancelled}});
    submit({.quantity = 5});
    submit({.quantity = 5});
    next_events(3);
    first.backend.report(2, ReportKind::fill, 5);
    next_events(1);
    EXPECT_TRUE(first.backend.checked.at(2).handling.cancel_on_disconnect);
    EXPECT_THAT(first.backend.cancelled, IsEmpty());
    client.reset();
    until([&] { return !first.backend.cancelled.empty(); });
    EXPECT_THAT(first.backend.cancelled, ElementsAre(first.backend.token(3)));
}

TEST_F(Binary, OversizedAndSilentInputIsCutOffWhileOthersTrade) {
    log_in();
    const sockaddr_in address = runtime::resolve(first.address).value();
    client::Socket silent(runtime::begin_dial(address));
    client::Socket oversized(runtime::begin_dial(address));
    Buffer header = wire::encode(client::FrameHeader{60'000, client::Login::type});
    until([&] { return oversized.send(header) && header.empty(); });
    submit({.quantity = 5});
    EXPECT_THAT(next_events(1), ElementsAre("1 none"));
    until([&] { return !oversized.receive(); });
    EXPECT_THAT(std::string(oversized.input().begin(), oversized.input().end()),
                HasSubstr("oversized"));
    until([&] { return !silent.receive(); });
    EXPECT_TRUE(client->connected());
}

TEST_F(Binary, ReportsThatTheGatewayNoLongerHasComeFromTheRecords) {
    second.server.reset();
    first.keep_few_reports();
    log_in();
    const OrderId id = submit({.quantity = 50});
    next_events(1);
    first.backend.acknowledge();
    next_events(1);
    first.server.reset();
    for (int fill = 0; fill < 6; ++fill) first.backend.report(1, ReportKind::fill, 2);
    first.backend.report(1, ReportKind::cancelled, 38);
    first.backend.records[id] = {.fate = Fate::approved, .reclaimed = true, .filled = 12};
    first.switchboard.poll();
    first.listen();
    EXPECT_THAT(next_events(2), ElementsAre("report 1 12", "report 1 38"));
}

TEST_F(Binary, ACancelThroughAnotherGatewayEndsAfterItsFillsThoughTheFirstLivesOutOfReach) {
    log_in();
    const OrderId id = submit({.quantity = 10});
    until([&] { return !first.backend.checked.empty(); });
    first.backend.acknowledge();
    next_events(2);
    const Token token = first.backend.token(1);
    first.server.reset();
    first.backend.report(1, ReportKind::fill, 3);
    first.backend.report(1, ReportKind::fill, 1);
    first.backend.report(1, ReportKind::cancelled, 6);
    ASSERT_TRUE(client->cancel(token, {}));
    until([&] { return !second.backend.cancelled.empty(); });
    second.backend.report({token, {}, 6, ReportKind::cancelled});
    second.backend.records[id] = {Fate::approved};
    second.backend.trades[id] = {{token, {}, 3}};
    EXPECT_THAT(next_events(1), ElementsAre("report 1 3"));
    second.backend.trades[id].push_back({token, {}, 1});
    EXPECT_THAT(next_events(2), ElementsAre("report 1 1", "report 1 6"));

    second.server.reset();
    first.listen();
    first.backend.records[id] = {.fate = Fate::approved, .filled = 6};
    first.backend.trades = second.backend.trades;
    first.backend.report(first.backend.trades[id].emplace_back(Report{token, {}, 2}));
    EXPECT_THAT(next_events(1), ElementsAre("report 1 2")) << "only the late fill is news";
    run_for(200ms);
    EXPECT_THAT(events, IsEmpty());
}

TEST_F(Binary, ASenderCancelsThoughItsGatewayHasEndedAndItsAccountHasLeftItsLogin) {
    log_in(1);
    const OrderId id = submit({.quantity = 10});
    until([&] { return !first.backend.checked.empty(); });
    first.backend.acknowledge();
    next_events(2);
    second.backend.rename(0, "MOVED");
    second.backend.sender = test_clients[1].name;
    first.server.reset();
    ASSERT_TRUE(client->cancel(first.backend.token(1), {}));
    until([&] { return second.backend.looked_up.contains(id); });
    second.backend.records[id] = {Fate::approved, true, {.token = first.backend.token(1)}, 10};
    until([&] { return !events.empty() || !second.backend.cancelled.empty(); });
    EXPECT_THAT(events, IsEmpty());
}

TEST_F(Binary, AnOrderInDoubtHoldsBackNoOthersFills) {
    log_in();
    const OrderId id = submit({.quantity = 5});
    next_events(1);
    first.backend.acknowledge();
    next_events(1);
    submit({.quantity = 5});
    first.server.reset();
    second.backend.records[id] = {.fate = Fate::approved, .reclaimed = true, .filled = 5};
    EXPECT_THAT(next_events(1), ElementsAre("report 1 5"));
}

TEST_F(Binary, ASuccessorHearsOfAnAmendAndItsCancelWhileTheGatewayLives) {
    second.server.reset();
    for (const bool has_noted_amend : {false, true}) {
        const std::uint64_t serial = first.backend.checked.size() + 1;
        const Token token = first.backend.token(serial);
        Order order{.quantity = 100};
        Order amend{.quantity = 60, .replaces = {token, 100}};
        log_in();
        for (Order* each : {&order, &amend})
            first.backend.records[each->id = submit(*each)] = {Fate::approved, true};
        next_events(2);
        log_in();
        first.backend.report(serial + 1, ReportKind::amended, 60);
        client->follow(order, {.verdict = Verdict::approve, .token = token});
        if (has_noted_amend)
            client->follow(amend,
                           {.verdict = Verdict::approve, .token = first.backend.token(serial + 1)});
        ASSERT_TRUE(client->cancel(token));
        until([&] { return !first.backend.cancelled.empty(); });
        first.backend.cancelled.clear();
        first.backend.report(serial + 1, ReportKind::cancelled, 60);
        const std::string each = fmt::format("report {} 60", serial + 1);
        EXPECT_THAT(next_events(2), ElementsAre(each, each));
    }
}

}  // namespace
}  // namespace headroom::frontend
