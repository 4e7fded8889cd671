// No agent can hold back an amend that its caller sends itself, so the check alone must judge it.
#include "protocol/own_connection.h"
#include "guest.h"
#include "protocol/labels.h"
#include "simulation/credit.h"

namespace headroom::sim {
namespace {

struct OwnConnection : Guest, Listener {
    Answer ask(const Order& order, const std::string& trader = "") {
        EXPECT_TRUE(checker().label({.incarnation = connection.incarnation,
                                     .sequence = order.id.sequence,
                                     .connection = connection.number,
                                     .entry = gateway::Entry::labels},
                                    pack(Labels{.trader = trader})));
        for (last = checker().submit(order, 500ms); !last; run_for(1ms)) checker().poll(*this);
        return last.value_or(Answer{});
    }
    void carry_out(const Command& command) {
        const std::uint64_t id = cluster->tool().command(command);
        run_for(300ms);
        EXPECT_TRUE(cluster->tool().finished(id));
        EXPECT_EQ(cluster->tool().error_of(id), "");
    }
    void on_answer(const Order& /*order*/, const Answer& answer) override { last = answer; }

    std::optional<Answer> last;
};

TEST_F(OwnConnection, AKilledTradersOrderIsAmendedUnderNoName) {
    start(/*own_exchange_connection=*/true);
    const Token first = ask(order(roomy, 10), "TWAP").token;
    const Token kept = ask(order(roomy, 11, {first, 10})).token;
    ASSERT_TRUE(checker().report({.token = kept, .kind = ReportKind::amended}));
    const Token second = ask(order(roomy, 10), "TWAP").token;
    const Token handed = ask(order(roomy, 11, {second, 10}), "VWAP").token;
    ASSERT_TRUE(checker().report({.token = handed, .kind = ReportKind::amended}));

    carry_out({.kind = CommandKind::kill, .scope = Scope::trader, .desk = "TWAP"});
    for (const char* name : {"", "TWAP", "VWAP"})
        EXPECT_EQ(ask(order(roomy, 500, {kept, 11}), name).reason, Reason::kill_switch) << name;
    EXPECT_EQ(ask(order(roomy, 500, {handed, 11})).reason, Reason::none);
    EXPECT_EQ(ask(order(roomy, 1)).reason, Reason::none);
    carry_out({.kind = CommandKind::revive, .scope = Scope::trader, .desk = "TWAP"});
    EXPECT_EQ(ask(order(roomy, 500, {kept, 11})).reason, Reason::none);
}

TEST_F(OwnConnection, NoAmendPassesACreditLimitNorOneThatDropsReduceOnly) {
    const AccountId holder = add_account(blueprint.firm, 1e6, {{.quantity = 1000}});
    start(/*own_exchange_connection=*/true);
    const Token bid = ask(order(holder, 10)).token;
    const Money limit{bid.unit_charge.micros * 1500};
    carry_out(credit_command({{"FIRM", CreditLevel::firm, {}, {limit, unlimited}}}));
    EXPECT_EQ(ask(order(holder, 600, {bid, 10})).reason, Reason::credit_limit);

    const auto sell = [&](Quantity lots, bool closes, Replaced replaces = {}) {
        Order sale = order(holder, lots, replaces);
        sale.side = Side::sell;
        sale.closes = closes;
        return ask(sale);
    };
    const Answer close = sell(1000, true);
    ASSERT_EQ(close.reason, Reason::none);
    EXPECT_EQ(sell(1000, false, {close.token, 1000}).reason, Reason::credit_limit);
    EXPECT_EQ(sell(300, false, {close.token, 1000}).reason, Reason::none);
}

// The report goes to every exchange, and a simulated one must take it too.
TEST_F(OwnConnection, AReportFromBeforeAnAdaptersFirstAnswerIsPassedOnAfterIt) {
    has_adapter = false;
    start(/*own_exchange_connection=*/true);
    const Token former{make_incarnation(node.index, 3, 1ULL << 40), 7};
    ASSERT_TRUE(checker().report({.token = former, .kind = ReportKind::cancelled}));
    run_for(100ms);
    std::set<Token> told;
    std::uint64_t confirmed = 0;
    world().on_send = [&](NodeId from, NodeId to, Frame frame) {
        if (from == node && frame.type == OrderBatch::type) {
            const OrderBatch batch = wire::decode<OrderBatch>(frame.body).value();
            for (const OrderRequest& each : batch.requests) told.insert(own::Word::in(each).token);
        } else if (to == node && frame.type == ReportBatch::type) {
            confirmed = wire::decode<ReportBatch>(frame.body).value().requests_wanted;
        } else if (to == node && frame.type == ExchangePong::type) {
            ExchangePong pong = wire::decode<ExchangePong>(frame.body).value();
            if (std::exchange(pong.sees_own_connections, own::follows_orders) != 0) return true;
            return world().host(from).send(to, pong), false;
        }
        return true;
    };
    run_for(300ms);
    world().on_send = nullptr;
    EXPECT_EQ(told, std::set{former});
    EXPECT_EQ(confirmed, 1U);
}

// These nodes only say that they see the connection.
TEST_F(OwnConnection, ANodeThatListsNoneOfItsOrdersFreesTheirRoom) {
    start(/*own_exchange_connection=*/true);
    ASSERT_EQ(ask(order(tight, 100)).reason, Reason::none);
    EXPECT_NE(ask(order(tight, 100)).reason, Reason::none);
    world().pause(node);
    run_for(3s);
    world().resume(node);
    run_for(1s);
    connect();
    EXPECT_EQ(ask(order(tight, 100)).reason, Reason::none);
}

}  // namespace
}  // namespace headroom::sim
