// Orders that can't reach their exchange in time, and a gateway whose clock has stood still.
#include "guest.h"
#include "protocol/labels.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

constexpr NodeId slow_exchange{Role::exchange, 0};

struct Stale : Guest, Listener {
    // It fills as soon as it is accepted.
    Answer send(AccountId account = roomy, InstrumentId instrument = {}) {
        Order eager = order(account, 10);
        eager.instrument = instrument;
        eager.venue_data = venue::fill_after(0, 10);
        return checker().check(eager);
    }
    Token approve(AccountId account = roomy) {
        const Answer answer = send(account);
        EXPECT_EQ(answer.reason, Reason::none);
        return answer.token;
    }
    void command(const Command& command) {
        const std::uint64_t id = cluster->tool().command(command);
        ASSERT_TRUE(world().run_until([&] { return cluster->tool().finished(id); }, 3s));
        run_for({});
    }
    std::optional<ReportKind> fate_of(const Token& token) {
        while (checker().poll(*this) != 0) continue;
        const auto found = fates.find(token);
        return found == fates.end() ? std::nullopt : std::optional(found->second);
    }
    std::uint64_t fills() { return cluster->tool().exchange(slow_exchange.index).value().fills; }
    void on_report(const Report& report) override {
        EXPECT_TRUE(fates.emplace(report.token, report.kind).second);
    }

    std::map<Token, ReportKind> fates;
};

TEST_F(Stale, OnlyOrdersForTheSilentExchangeAreRefusedAndOnlyWhileItIs) {
    start();
    world().isolate(slow_exchange);
    run_for(510ms);
    EXPECT_EQ(send().reason, Reason::exchange_unreachable);
    EXPECT_EQ(send(roomy, InstrumentId{1}).reason, Reason::none);
    EXPECT_TRUE(core->board().ready(world().clock(node)));
    run_for(5s);
    world().heal(slow_exchange);
    run_for(300ms);
    const Token token = approve();
    run_for(20ms);
    EXPECT_EQ(fate_of(token), ReportKind::fill);
}

TEST_F(Stale, OneThatWasLostIsRejectedAndFreedButOneThatArrivedIsNot) {
    start();
    world().cut(slow_exchange, node);
    const Token arrived = approve();
    run_for(10ms);
    world().cut(node, slow_exchange);
    const Token lost = approve();
    run_for(2s);
    EXPECT_EQ(fate_of(lost), std::nullopt);
    world().heal_all();
    run_for(500ms);
    EXPECT_EQ(fate_of(arrived), ReportKind::fill);
    EXPECT_EQ(fate_of(lost), ReportKind::rejected);
    EXPECT_EQ(view().open_orders, 0U);
    EXPECT_EQ(fills(), 1U);
}

TEST_F(Stale, AnExchangeThatStillConfirmsIsBackloggedAndNotUnreachable) {
    start();
    world().stall(slow_exchange, node, 400ms);
    approve();
    run_for(10ms);
    world().cut(node, slow_exchange);
    approve();
    run_for(530ms);
    EXPECT_EQ(send().reason, Reason::too_many_orders);
    run_for(150ms);
    EXPECT_EQ(send().reason, Reason::exchange_unreachable);
}

TEST_F(Stale, OneThatSatInTheNetworkIsRejected) {
    start();
    world().stall(node, slow_exchange, 520ms);
    const Token token = approve();
    run_for(1s);
    EXPECT_EQ(fate_of(token), ReportKind::rejected);
}

TEST_F(Stale, OneThatIsOnlyDelayedTrades) {
    start();
    world().stall(node, slow_exchange, 450ms);
    const Token token = approve();
    run_for(1s);
    EXPECT_EQ(fate_of(token), ReportKind::fill);
}

TEST_F(Stale, OneThatSatInTheRingIsRejected) {
    start();
    world().pause(node);
    const Token token = approve();
    run_for(600ms);
    world().resume(node);
    run_for(100ms);
    EXPECT_EQ(fate_of(token), ReportKind::rejected);
}

TEST_F(Stale, AnExchangeWithANewClockIsFollowed) {
    start();
    for (int boots = 0; boots < 6; ++boots) {
        world().kill({Role::exchange, 1});
        world().reset_clock({Role::exchange, 1});
        world().start({Role::exchange, 1});
        run_for(300ms);
        EXPECT_EQ(core->board().unreachable.load(), 0U);
    }
    const Answer answer = send(roomy, InstrumentId{1});
    run_for(20ms);
    EXPECT_EQ(fate_of(answer.token), ReportKind::fill);
}

// The exchange's first answer may come between the request for a lease and its grant.
TEST_F(Stale, AGatewayThatHasJustBecomeReadyReachesEveryExchange) {
    start();
    for (Duration delay{}; delay < 8ms; delay += 250us) {
        world().kill(node);
        world().stall(slow_exchange, node, delay);
        world().start(node);
        ASSERT_TRUE(
            world().run_until([&] { return core->board().ready(world().clock(node)); }, 1s));
        EXPECT_EQ(core->board().unreachable.load(), 0U) << delay.count();
        run_for(100ms);
    }
}

TEST_F(Stale, CancelsThatAreRepeatedThroughAnOutageQueueOnce) {
    start();
    const Token token = checker().check(order(roomy, 10)).token;
    run_for(20ms);
    std::uint64_t queued = 0;
    world().on_send = [&](NodeId from, NodeId to, Frame frame) {
        if (from != node || to != slow_exchange || frame.type != OrderBatch::type) return true;
        const OrderBatch batch = wire::decode<OrderBatch>(frame.body).value();
        queued = std::max(queued, batch.first + batch.requests.size());
        return true;
    };
    world().cut(node, slow_exchange);
    ASSERT_TRUE(checker().cancel(token));
    run_for(600ms);
    for (int turn = 0; turn < 200; ++turn, run_for(1ms)) ASSERT_TRUE(checker().cancel(token));
    world().heal_all();
    run_for(300ms);
    EXPECT_EQ(queued, 3U);
    EXPECT_EQ(fate_of(token), ReportKind::cancelled);
}

struct Killed : Stale, testing::WithParamInterface<Command> {};

TEST_P(Killed, AYoungOrderIsNotSentAgain) {
    start();
    world().cut(node, slow_exchange);
    const Token token = approve();
    run_for(5ms);
    command(GetParam());
    world().heal_all();
    run_for(200ms);
    EXPECT_EQ(fate_of(token), ReportKind::rejected);
    EXPECT_EQ(fills(), 0U);
}

TEST_P(Killed, NorIsOneThatWasStillInTheRing) {
    start();
    world().pause(node);
    const Token token = approve();
    cluster->tool().command(GetParam());
    run_for(50ms);
    // Whether the agent reads the ring or the kill first, the order gets no further for now.
    world().cut(node, slow_exchange);
    world().resume(node);
    run_for(5ms);
    world().heal_all();
    run_for(200ms);
    EXPECT_EQ(fate_of(token), ReportKind::rejected);
}

INSTANTIATE_TEST_SUITE_P(
    , Killed,
    testing::Values(Command{.kind = CommandKind::kill, .scope = Scope::firm},
                    Command{.kind = CommandKind::kill, .scope = Scope::account, .target = 1}));

TEST_F(Stale, AKilledTradersYoungOrderIsNotSentAgainAndAnothersIs) {
    start();
    world().cut(node, slow_exchange);
    const auto approve_for = [&](const char* trader) {
        Order eager = order(roomy, 10);
        eager.venue_data = venue::fill_after(0, 10);
        EXPECT_TRUE(checker().label({.incarnation = connection.incarnation,
                                     .sequence = eager.id.sequence,
                                     .connection = connection.number,
                                     .entry = gateway::Entry::labels},
                                    pack(Labels{.trader = trader})));
        const Answer answer = checker().check(eager);
        EXPECT_EQ(answer.reason, Reason::none);
        return answer.token;
    };
    const Token first = approve_for("ANN");
    const Token killed = approve_for("TWAP");
    const Token nameless = approve();
    run_for(5ms);
    command({.kind = CommandKind::kill, .scope = Scope::trader, .desk = "TWAP"});
    world().heal_all();
    run_for(200ms);
    EXPECT_EQ(fate_of(killed), ReportKind::rejected);
    EXPECT_EQ(fate_of(first), ReportKind::fill);
    EXPECT_EQ(fate_of(nameless), ReportKind::fill);
}

// Whether the ledgers can reach the exchange to close the login, and how long the agent takes to
// run again after the check thread has woken.
struct Frozen : Stale, testing::WithParamInterface<std::tuple<bool, int>> {};

TEST_P(Frozen, AGatewayThatSleptThroughItsLeaseAndAKillCannotTradeOnWaking) {
    const auto [logins_stay_open, agent_late_ms] = GetParam();
    start();
    world().freeze(node);
    for (std::uint32_t index = 0; index < blueprint.settings.topology.ledgers; ++index) {
        world().cut({Role::ledger, index}, node);
        if (logins_stay_open) world().cut({Role::ledger, index}, slow_exchange);
    }
    command({.kind = CommandKind::kill, .scope = Scope::firm});
    run_for(2s);
    world().resume(node);
    if (agent_late_ms != 0) world().pause(node);
    // By its own clock the lease has most of a second to run.
    std::size_t approved = 0;
    for (int turn = 0; turn < 1500; ++turn, run_for(1ms)) {
        if (turn == agent_late_ms) world().resume(node);
        const bool passed = send().reason == Reason::none;
        approved += passed ? 1 : 0;
        ASSERT_FALSE(passed && turn > agent_late_ms + 60);
    }
    EXPECT_GT(approved, 0U);
    EXPECT_EQ(fills(), 0U);
}

INSTANTIATE_TEST_SUITE_P(, Frozen, testing::Combine(testing::Bool(), testing::Values(0, 30)));

struct FrozenAndStrict : Stale, testing::WithParamInterface<AnswerWhen> {
    void on_answer(const Order& /*order*/, const Answer& answer) override { given = answer; }
    std::optional<Answer> given;
};

TEST_P(FrozenAndStrict, AGatewayThatWasGivenUpApprovesNothingOnWaking) {
    blueprint.settings.answer_when = GetParam();
    start(/*own_exchange_connection=*/true);
    world().freeze(node);
    run_for(3s);
    world().resume(node);
    ASSERT_FALSE(checker().submit(order(roomy, 1), {}));
    for (int turn = 0; turn < 1000 && !given; ++turn, run_for(1ms)) checker().poll(*this);
    ASSERT_TRUE(given);
    EXPECT_EQ(given->reason, Reason::deadline_passed);
}

INSTANTIATE_TEST_SUITE_P(, FrozenAndStrict, testing::Values(AnswerWhen::copied, AnswerWhen::saved));

// A short freeze is not noticed, and lengthens the lease of a gateway that is cut off.
struct FrozenBriefly : Stale, testing::WithParamInterface<int> {};

TEST_P(FrozenBriefly, NoOrderIsTakenOnceAKillIsInForce) {
    start();
    for (std::uint32_t index = 0; index < blueprint.settings.topology.ledgers; ++index) {
        world().cut({Role::ledger, index}, node);
        world().cut(node, {Role::ledger, index});
        world().cut({Role::ledger, index}, slow_exchange);
    }
    const std::uint64_t kill =
        cluster->tool().command({.kind = CommandKind::kill, .scope = Scope::firm});
    std::optional<Duration> in_force_at;
    for (int turn = 0; turn < 2500; ++turn, run_for(1ms)) {
        if (turn == 300) world().freeze(node);
        if (turn == 300 + GetParam()) world().resume(node);
        if (world().running(node)) send();
        if (!in_force_at && cluster->tool().finished(kill)) in_force_at = world().now();
    }
    ASSERT_TRUE(in_force_at);
    ASSERT_GE(cluster->accepted().size(), 299U);
    EXPECT_LT(cluster->accepted().back().time, *in_force_at);
}

INSTANTIATE_TEST_SUITE_P(, FrozenBriefly, testing::Values(100, 200, 240, 400, 800));

TEST_F(Stale, AGatewayThatWasFrozenWithinItsLeaseTradesOn) {
    start();
    world().freeze(node);
    run_for(600ms);
    world().resume(node);
    run_for(200ms);
    const Token token = approve();
    run_for(20ms);
    EXPECT_EQ(fate_of(token), ReportKind::fill);
}

}  // namespace
}  // namespace headroom::sim
