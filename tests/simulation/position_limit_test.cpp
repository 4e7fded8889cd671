// An account's position and its open orders on one side stay within its limit, on all gateways.
#include "scenario.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

// The investor holds 1,000 shares, and has the margin for several times as many.
class PositionLimit : public Scenario {
protected:
    void limit(Quantity lots, AccountId account = investor) {
        command({.kind = CommandKind::set_own_controls,
                 .target = raw(account),
                 .controls = {.quantity_max = 0, .position_max = lots}});
    }
    Token rest(std::uint32_t gateway, const Order& order) {
        const Ticket& ticket = ask(gateway, order, 500ms);
        EXPECT_TRUE(ticket.approved());
        world().run_for(20ms);
        return ticket.answer.value_or(Answer{}).token;
    }
    // Exactly so much is left to buy. It is taken.
    void expect_left(std::uint32_t gateway, Quantity lots) {
        EXPECT_EQ(reason(gateway, order(investor, lots + 1), 1s), Reason::position_limit);
        EXPECT_EQ(reason(gateway, order(investor, lots), 1s), Reason::none);
    }
};

TEST_F(PositionLimit, CountsThePositionAndOpenOrdersOfEachSideAndInstrument) {
    start();
    limit(1500);
    rest(0, order(investor, 200));
    rest(1, filling(order(investor, 100)));
    expect_left(2, 200);
    EXPECT_EQ(reason(0, sale(investor, 2601), 1s), Reason::position_limit);
    EXPECT_EQ(reason(0, sale(investor, 2600), 1s), Reason::none);
    EXPECT_EQ(reason(1, order(investor, 1500, delta), 1s), Reason::none);
    EXPECT_EQ(reason(1, order(roomy, 1600)), Reason::none);
    limit(0);
    EXPECT_EQ(reason(1, order(investor, 10), 100ms), Reason::none);
}

TEST_F(PositionLimit, ANewLeaderAndAGatewaySayNothingOfRightsThatHaveEnded) {
    start();
    limit(1500);
    const Token ended = rest(0, order(investor, 1500, delta));
    cluster().gateway(0).cancel(ended);
    rest(0, order(investor, 500));
    world().run_for(1s);
    std::set<InstrumentId> named;
    world().on_send = [&](NodeId /*from*/, NodeId /*to*/, Frame frame) {
        const auto note = [&]<class Message>(Message none) {
            if (frame.type != Message::type) return;
            const Message message = wire::decode<Message>(frame.body).value_or(none);
            for (const auto& each : message.closings) named.insert(each.key.instrument);
        };
        note(BudgetReport{});
        note(BudgetUpdate{});
        return true;
    };
    const NodeId leader = cluster().leader(cluster().settings().topology.shard_of(investor));
    cluster().apply(Fault::kill, leader);
    world().run_for(1s);
    world().on_send = nullptr;
    EXPECT_EQ(named, std::set{alfa});
    cluster().apply(Fault::start, leader);
    EXPECT_EQ(reason(1, order(investor, 1), 1s), Reason::position_limit);
}

TEST_F(PositionLimit, ARightComesBackThoughTheLeaderThatWasToldIsLost) {
    start();
    limit(1500);
    const Token ended = rest(0, order(investor, 500));
    const NodeId leader = cluster().leader(cluster().settings().topology.shard_of(investor));
    cluster().apply(Fault::kill, leader);
    cluster().gateway(0).cancel(ended);
    world().run_for(1s);
    cluster().apply(Fault::start, leader);
    expect_left(1, 500);
}

TEST_F(PositionLimit, CountsOrdersThatWereOpenBeforeItUntilTheyEnd) {
    start();
    const Token early = rest(0, order(investor, 400));
    limit(1500);
    expect_left(1, 100);
    cluster().gateway(0).cancel(early);
    world().run_for(20ms);
    expect_left(2, 400);
}

TEST_F(PositionLimit, CountsTheOrdersOfAGatewayThatDiedJustBeforeIt) {
    start();
    rest(0, order(investor, 400));
    cluster().apply(Fault::wipe, gateway_node(0));
    limit(1500);
    EXPECT_NE(reason(1, order(investor, 101), 50ms), Reason::none);
    world().run_for(2s);
    expect_left(1, 100);
    cluster().apply(Fault::start, gateway_node(0));
}

TEST_F(PositionLimit, CountsReduceOnlyOrdersSinceEitherKindMayFillLast) {
    start();
    limit(500);
    rest(0, closing(investor, 800));
    EXPECT_EQ(reason(1, sale(investor, 701), 1s), Reason::position_limit);
    rest(1, sale(investor, 700));
    EXPECT_NE(reason(2, closing(investor, 1), 500ms), Reason::none);
}

TEST_F(PositionLimit, AnAmendNeedsOnlyWhatItAdds) {
    start();
    limit(2000);
    Order amend = order(investor, 1001);
    amend.replaces = {rest(0, order(investor, 600)), 600};
    EXPECT_EQ(reason(0, amend, 1s), Reason::position_limit);
    amend.quantity = 900;
    amend.replaces = {rest(0, amend), 900};
    expect_left(1, 100);
    amend.quantity = 300;
    rest(0, amend);
    expect_left(2, 600);
}

TEST_F(PositionLimit, SmallOrdersPassAtOnceAfterTheFirstUntilTheLimitIsLowered) {
    start();
    limit(100'000);
    rest(0, order(investor, 1));
    for (int each = 0; each < 200; ++each) {
        ASSERT_EQ(reason(0, filling(order(investor, 5))), Reason::none) << each;
        world().run_for(each % 50 == 0 ? 1s : 1ms);
    }
    world().run_for(1s);
    limit(2000);
    EXPECT_NE(reason(0, order(investor, 1)), Reason::none);
}

TEST_F(PositionLimit, SixtyGatewaysReachItOnceThoughAllHaveStocks) {
    blueprint.settings.topology.gateways = 60;
    start();
    limit(2060);
    EXPECT_EQ(approved_of_rivals(order(investor, 1), 500ms), 60);
    EXPECT_EQ(approved_of_rivals(order(investor, 250), 1s), 1000);
}

TEST_F(PositionLimit, OutlivesAGatewayAndItsLeader) {
    start();
    limit(2000);
    rest(0, order(investor, 300));
    rest(1, order(investor, 200));
    cluster().tool().control(0, {.action = venue::ExchangeAction::stall_fills, .stall = 300ms});
    rest(0, filling(order(investor, 100)));
    const std::array lost{gateway_node(0), cluster().leader(0)};
    for (const NodeId node : lost) cluster().apply(Fault::wipe, node);
    EXPECT_NE(reason(2, order(investor, 401), 1s), Reason::none);
    world().run_for(3s);
    expect_left(2, 400);
    for (const NodeId node : lost) cluster().apply(Fault::start, node);
}

class PositionLimitUnderFaults : public PositionLimit, public testing::WithParamInterface<int> {
protected:
    static constexpr std::uint32_t gateways = 8;

    // All fill, and most are purchases, so the limit is always near.
    void trade() {
        for (std::uint32_t steps = 20 + random_.below(300); steps > 0; --steps) {
            const Quantity lots = 1 + random_.below(60);
            const Order next = random_.chance(0.7) ? order(investor, lots) : sale(investor, lots);
            Terminal& gateway = cluster().gateway(random_.below(gateways));
            gateway.send(filling(next), random_.below(2) * 20ms);
            world().run_for(5ms);
        }
    }

    // By the orders that the exchange took, each of which filled a millisecond later.
    Quantity highest_position() {
        std::map<Token, Quantity> lots;
        for (std::uint32_t index = 0; index < gateways; ++index) {
            for (const Ticket& each : cluster().gateway(index).tickets()) {
                lots[each.answer.value_or(Answer{}).token] =
                    signed_quantity(each.order.side, each.order.quantity);
            }
        }
        Quantity held = 1000;
        Quantity highest = 0;
        for (const Accepted& each : cluster().accepted()) {
            highest = std::max(highest, held += lots.at(each.token));
        }
        EXPECT_EQ(held, position(investor));
        return highest;
    }

    Random random_{static_cast<std::uint64_t>(GetParam())};
};

TEST_P(PositionLimitUnderFaults, IsNeverPassedAndNoneOfItIsLost) {
    blueprint.settings.topology.gateways = gateways;
    start();
    limit(1300);
    for (const auto& [fault, repair] : {std::pair{Fault::kill, Fault::start},
                                        {Fault::cut, Fault::heal},
                                        {Fault::pause, Fault::resume},
                                        {Fault::wipe, Fault::start}}) {
        for (const NodeId victim : {gateway_node(random_.below(gateways)), cluster().leader(0)}) {
            cluster().tool().control(0, {.action = venue::ExchangeAction::stall_fills,
                                         .stall = random_.below(200) * 1ms});
            trade();
            cluster().apply(fault, victim);
            trade();
            cluster().apply(repair, victim);
        }
    }
    world().run_for(5s);
    EXPECT_LE(highest_position(), 1300);
    EXPECT_GE(highest_position(), 1290);
    rest(0, filling(sale(investor, 1)));
    expect_left(0, 1300 - position(investor));
}
INSTANTIATE_TEST_SUITE_P(Seeds, PositionLimitUnderFaults, testing::Range(1, 5));

}  // namespace
}  // namespace headroom::sim
