// An upper bound may refuse an order. Only a lower bound may block it, find a deficit or cancel.
#include "protocol/deficit.h"
#include "scenario.h"

namespace headroom::sim {
namespace {

class DeficitProof : public Scenario {
protected:
    const Ticket& rest(const Order& order, std::uint32_t gateway = 0) {
        const Ticket& ticket = ask(gateway, order, 200ms);
        EXPECT_TRUE(ticket.approved());
        world().run_for(20ms);
        return ticket;
    }
    static Order at(double price, Order order) {
        order.price = price_near(price);
        return order;
    }
    void transfer(AccountId account, double amount) {
        command(
            {.kind = CommandKind::transfer, .target = raw(account), .amount = money_below(amount)});
    }
    void move_to(double price, Duration stay) {
        cluster().market().set(alfa, price_near(price));
        world().run_for(stay);
    }
    void restart(NodeId node) {
        cluster().apply(Fault::kill, node);
        cluster().apply(Fault::start, node);
    }
    bool has_alerted(AccountId account) {
        return std::ranges::any_of(cluster().alerts(), [&](const std::string& alert) {
            return alert.find(fmt::format("A{} is in deficit", raw(account))) != std::string::npos;
        });
    }
    static bool is_open(const Ticket& ticket) {
        return ticket.last_report != ReportKind::cancelled;
    }
    // Of ten bids for ten shares each, oldest first.
    std::vector<const Ticket*> ten_bids(AccountId account) {
        std::vector<const Ticket*> bids(10);
        for (const Ticket*& bid : bids) bid = &rest(order(account, 10));
        return bids;
    }
    static void expect_oldest_open(std::span<const Ticket* const> bids, std::size_t count) {
        for (std::size_t place = 0; place < bids.size(); ++place) {
            EXPECT_EQ(is_open(*bids[place]), place < count) << place;
        }
    }
};

// At 90 the limit is 3,200. In a further fall the stop loses nothing, and the bid 750.
TEST_F(DeficitProof, AFallTowardsAStopLossMakesNoneAndBlocksNothing) {
    const AccountId account = add_account(blueprint.firm, 12'000, {{alfa, 0, 1000}});
    start();
    Order stop = at(84, sale(account, 1000));
    stop.handling.stop_price = price_near(85);
    rest(stop);
    rest(order(account, 100, delta));
    move_to(90, 5s);
    EXPECT_FALSE(has_alerted(account));
    EXPECT_EQ(open_orders(), 2);
    for (int tries = 0; tries < 3; ++tries) {
        const Ticket& more = ask(0, order(account, 10, delta), 100ms);
        EXPECT_NE(more.answer.value_or(Answer{}).verdict, Verdict::block);
    }
}

// The books keep only the sum and the range of a dead gateway's bids.
TEST_F(DeficitProof, OrdersAdoptedAtManyPricesMakeNoneAndBlockNothing) {
    const AccountId account = add_account(blueprint.firm, 100'000, {});
    start();
    rest(at(99, order(account, 7000)));
    rest(at(70, order(account, 1)));
    rest(at(115, order(account, 1)));
    restart(gateway_node(0));
    world().run_for(5s);
    EXPECT_FALSE(has_alerted(account));
    EXPECT_EQ(open_orders(), 3);
    for (int tries = 0; tries < 3; ++tries) {
        const Ticket& more = ask(1, order(account, 1000), 100ms);
        EXPECT_NE(more.answer.value_or(Answer{}).verdict, Verdict::block);
    }
}

// Its round trip loses 500, which the equity above the cap bears. Each bid needs 120.
TEST_F(DeficitProof, ACapCancelsNoMoreThanTheTrueMarginNeeds) {
    blueprint.run_time = 10s;
    const AccountId account = add_account(blueprint.firm, 100'000);
    start();
    rest(filling(order(account, 100)));
    move_to(95, 100ms);
    rest(filling(sale(account, 100)));
    move_to(100, 100ms);
    ASSERT_EQ(position(account), 0);
    const auto bids = ten_bids(account);
    command({.kind = CommandKind::cap_limit, .target = raw(account), .amount = money_below(900)});
    world().run_for(6s);
    expect_oldest_open(bids, 7);
}

class AdoptedStop : public DeficitProof {
    void TearDown() override {}  // A history doesn't tell a stop from a limit order.
};

TEST_F(AdoptedStop, ThatProtectsAShortHoldingIsNotCancelled) {
    const AccountId account = add_account(blueprint.firm, 4000, {{alfa, 0, -8000}});
    start();
    Order stop = at(120, order(account, 8000));
    stop.handling.stop_price = stop.price;
    stop.closes = true;
    rest(stop);
    restart(gateway_node(0));
    world().run_for(5s);
    EXPECT_FALSE(has_alerted(account));
    EXPECT_EQ(open_orders(), 1);
}

// It has room for a bid of 7,500, but not for the 20,000 to its stop.
class AdoptedStopLoss : public AdoptedStop {
protected:
    Token stop_at(double price, double limit) {
        Order stop = at(limit, closing(holder, 500));
        stop.handling.stop_price = price_near(price);
        return token_of(stop);
    }
    Token token_of(const Order& order) { return rest(order).answer.value_or(Answer{}).token; }
    void adopt() {
        restart(gateway_node(0));
        world().run_for(4s);
    }
    double adopted_use() { return to_double(detail(holder).adopted_use); }
    void cancel(const Token& token) {
        cluster().gateway(1).cancel(token);
        world().run_for(1s);
    }

    const AccountId holder = add_account(blueprint.firm, 8000, {{alfa, 0, 1000}});
};

TEST_F(AdoptedStopLoss, TakesNoRoomForTheWayToItsStop) {
    start();
    stop_at(60, 59);
    stop_at(70, 69);
    adopt();
    ASSERT_EQ(open_orders(), 2);
    EXPECT_TRUE(insist(1, order(holder, 1000, delta), 500ms));
}

// It may sell 26 below the market, and a fall of 12 makes up for a part.
TEST_F(AdoptedStopLoss, StaysChargedForWhatItPaysBeyondItsStopWhenATargetEnds) {
    start();
    stop_at(90, 64);
    const Token target = token_of(at(120, closing(holder, 500)));
    adopt();
    EXPECT_NEAR(adopted_use(), 500 * (26 - 12), 1);
    cancel(target);
    ASSERT_EQ(open_orders(), 1);
    EXPECT_NEAR(adopted_use(), 500 * (26 - 12), 1);
}

// The ordinary stop counts as an offer at 70, which loses 26,900 before the 12% that it may rise.
TEST_F(AdoptedStopLoss, ThatFillsAboveItsWorstPriceFreesNoOtherOrder) {
    start();
    Order ordinary = at(70, sale(investor, 1000));
    ordinary.handling.stop_price = ordinary.price;
    rest(ordinary);
    Order stop = filling(closing(investor, 1000));
    stop.price = market_price;
    stop.handling.stop_price = price_near(97);
    rest(stop);
    adopt();
    move_to(96.9, 3s);
    ASSERT_EQ(position(investor), 0);
    ASSERT_EQ(open_orders(), 1);
    EXPECT_GE(to_double(detail(investor).adopted_use), 26'900 + 0.12 * 96'900 - 1);
}

TEST_F(AdoptedStopLoss, FreesThatWhenItEndsItself) {
    start();
    const Token stop = stop_at(90, 64);
    const Token target = token_of(at(120, closing(holder, 500)));
    adopt();
    cancel(stop);
    ASSERT_EQ(open_orders(), 1);
    EXPECT_NEAR(adopted_use(), 0, 1);
    cancel(target);
    EXPECT_TRUE(detail(holder).adopted.empty());
    EXPECT_EQ(reason(1, closing(holder, 1000), 500ms), Reason::none);
}

TEST_F(DeficitProof, NoTransferOrFailoverTurnsADipIntoOne) {
    blueprint.run_time = 60s;
    start();
    const Ticket& bid = rest(order(tight, 100));
    move_to(98.2, 200ms);
    transfer(tight, 1);
    world().run_for(1s);
    transfer(tight, -2);
    world().run_for(1s);
    restart(cluster().leader(blueprint.settings.topology.shard_of(tight)));
    world().run_for(3s);
    EXPECT_TRUE(is_open(bid));
    EXPECT_FALSE(has_alerted(tight));
}

class DipBesideASlowRun : public DeficitProof, public testing::WithParamInterface<int> {};

// It is shorter than a run, so none can both begin and end in it.
TEST_P(DipBesideASlowRun, IsNoDeficitWheneverItComes) {
    blueprint.run_time = 2s;
    blueprint.settings.topology.risk_workers = 8;
    start();
    const Ticket& bid = rest(order(tight, 100));
    world().run_for(5s + GetParam() * 170ms);
    move_to(98.2, 1s);
    move_to(100, 5s);
    EXPECT_TRUE(is_open(bid));
    EXPECT_FALSE(has_alerted(tight));
    move_to(98.2, 7s);
    EXPECT_FALSE(is_open(bid));
}

INSTANTIATE_TEST_SUITE_P(Moments, DipBesideASlowRun, testing::Range(0, 12));

// Together they need 1,950, where ALFA falls and DELTA rises. That is no probe.
TEST_F(DeficitProof, APairOfOrdersHidesNone) {
    const AccountId account = add_account(blueprint.firm, 2500, {});
    start();
    const Ticket& bid = rest(order(account, 100));
    const Ticket& offer = rest(sale(account, 100, delta));
    transfer(account, -1200);
    world().run_for(1s);
    EXPECT_TRUE(has_alerted(account));
    EXPECT_TRUE(is_open(bid));
    EXPECT_FALSE(is_open(offer));
    EXPECT_EQ(detail(account).row.deficit, 0);
}

TEST_F(DeficitProof, OneIsFoundHoweverLongGatewaysWereAway) {
    blueprint.run_time = 60s;
    start();
    rest(order(tight, 100));
    for (std::uint32_t each = 0; each < 3; ++each) cluster().apply(Fault::kill, gateway_node(each));
    transfer(tight, -700);
    world().run_for(5s);
    for (std::uint32_t each = 0; each < 3; ++each)
        cluster().apply(Fault::start, gateway_node(each));
    world().run_for(3s);
    EXPECT_TRUE(has_alerted(tight));
    EXPECT_EQ(open_orders(), 0);
}

TEST_F(DeficitProof, OneIsNotForgottenWhenTheExchangeMissesAQuestion) {
    blueprint.run_time = 60s;
    start();
    rest(order(tight, 100));
    const auto lose = [&](MessageType type) {
        world().on_send = [type](NodeId, NodeId, Frame frame) { return frame.type != type; };
    };
    lose(CancelForDeficit::type);
    transfer(tight, -700);
    world().run_for(1s);
    ASSERT_EQ(detail(tight).row.deficit, 1);
    lose(OrdersQuery::type);
    world().run_for(500ms);
    ASSERT_EQ(open_orders(), 1);
    world().on_send = nullptr;
    world().run_for(500ms);
    EXPECT_EQ(open_orders(), 0);
}

TEST_F(DeficitProof, AShortPrintOfAVolatilityCancelsNothing) {
    blueprint.settings.gain_wait = 60s;
    const AccountId writer = add_account(blueprint.firm, 10'000);
    start();
    for (int turn = 0; turn < 4; ++turn) rest(sale(writer, 30, alfa_call));
    cluster().market().set(alfa_call, price_near(1.5));
    world().run_for(3s);
    EXPECT_EQ(open_orders(), 4);
    world().run_for(4s);
    EXPECT_FALSE(has_alerted(writer));
    EXPECT_EQ(open_orders(), 4);
    command({.kind = CommandKind::confirm_prices, .scope = Scope::firm});
    world().run_for(7s);
    EXPECT_TRUE(has_alerted(writer));
    EXPECT_LT(open_orders(), 4);
}

TEST_F(DeficitProof, AShortPrintCancelsNothingThoughNoRunHasSeenTheHolding) {
    const AccountId buyer = add_account(blueprint.firm, 20'000);
    start();
    const auto set_workers = [&](Fault fault) {
        for (const NodeId node : world().nodes()) {
            if (node.role == Role::risk) cluster().apply(fault, node);
        }
    };
    set_workers(Fault::pause);
    rest(filling(order(buyer, 1000)));
    for (int turn = 0; turn < 4; ++turn) rest(at(80, order(buyer, 100)));
    world().run_for(1s);
    move_to(88, 50ms);
    set_workers(Fault::resume);
    world().run_for(3s);
    EXPECT_TRUE(has_alerted(buyer));
    EXPECT_EQ(open_orders(), 4);
    world().run_for(4s);
    EXPECT_EQ(open_orders(), 0);
}

TEST_F(DeficitProof, AShortPrintCancelsNothingThroughAFailover) {
    const AccountId holder = add_account(blueprint.firm, 8000, {{alfa, 0, 1000}});
    start();
    for (int turn = 0; turn < 4; ++turn) rest(at(80, order(holder, 100)));
    move_to(88, 2s);
    ASSERT_TRUE(has_alerted(holder));
    restart(cluster().leader(cluster().settings().topology.shard_of(holder)));
    world().run_for(2s);
    EXPECT_EQ(open_orders(), 4);
    world().run_for(6s);
    EXPECT_EQ(open_orders(), 0);
}

TEST_F(DeficitProof, OneThatARunHasFoundOutlivesItsLeader) {
    const AccountId holder = add_account(blueprint.firm, 19'000, {{alfa, 0, 100}});
    start();
    rest(order(holder, 1500));
    move_to(96, 2s);
    ASSERT_TRUE(has_alerted(holder));
    ASSERT_EQ(open_orders(), 1);
    for (const NodeId node : world().nodes()) {
        if (node.role == Role::risk) cluster().apply(Fault::pause, node);
    }
    restart(cluster().leader(cluster().settings().topology.shard_of(holder)));
    world().run_for(7s);
    EXPECT_EQ(open_orders(), 0);
    for (const NodeId node : world().nodes()) {
        if (node.role == Role::risk) cluster().apply(Fault::resume, node);
    }
}

TEST_F(DeficitProof, ANewLeaderWaitsOnlyForWhatIsLeftOfTheWaitBeforeCancels) {
    const AccountId holder = add_account(blueprint.firm, 19'000, {{alfa, 0, 100}});
    start();
    rest(order(holder, 1500));
    move_to(96, 4500ms);
    ASSERT_TRUE(has_alerted(holder));
    ASSERT_EQ(open_orders(), 1);
    restart(cluster().leader(cluster().settings().topology.shard_of(holder)));
    world().run_for(3s);
    EXPECT_EQ(open_orders(), 0);
}

TEST_F(DeficitProof, OneIsFoundInTheOrdersOfASlowExchange) {
    start();
    const auto bids = ten_bids(tight);
    world().on_send = [&](NodeId from, NodeId to, Frame frame) {
        if (frame.type == OrdersQuery::type) world().stall(to, from, 90ms);
        return true;
    };
    transfer(tight, -600);
    world().run_for(2s);
    world().on_send = nullptr;
    EXPECT_TRUE(has_alerted(tight));
    expect_oldest_open(bids, 5);
}

TEST_F(DeficitProof, OneIsCancelledOnceAcrossExchanges) {
    const AccountId account = add_account(blueprint.firm, 2500, {});
    start();
    const Ticket& older = rest(order(account, 100));
    const Ticket& newer = rest(order(account, 100, delta));
    transfer(account, -700);
    world().run_for(2s);
    EXPECT_TRUE(is_open(older));
    EXPECT_FALSE(is_open(newer));
}

TEST_F(DeficitProof, APausedExchangeCancelsOnce) {
    start();
    const auto bids = ten_bids(tight);
    const NodeId exchange{Role::exchange, 0};
    cluster().apply(Fault::pause, exchange);
    transfer(tight, -150);
    world().run_for(2s);
    cluster().apply(Fault::resume, exchange);
    world().run_for(2s);
    expect_oldest_open(bids, 9);
}

// Each bid at 100 needs 208 at a price of 90.
TEST_F(DeficitProof, AfterAFallOrdersAreCancelledAtWhatTheyNeedNow) {
    start();
    const auto bids = ten_bids(tight);
    move_to(90, 8s);
    expect_oldest_open(bids, 6);
}

TEST_F(DeficitProof, AHedgeIsSpared) {
    start();
    const Ticket& purchase = rest(order(geared, 200));
    const Ticket& hedge = rest(order(geared, 10, alfa_put));
    transfer(geared, -1000);
    world().run_for(2s);
    EXPECT_FALSE(is_open(purchase));
    EXPECT_TRUE(is_open(hedge));
}

}  // namespace
}  // namespace headroom::sim
