// Sales and hedges under a model that adds up its underlyings, whether it tells their slack or not.
#include "model/models.h"
#include "scenario.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

class Cover : public Scenario, public testing::WithParamInterface<const model::Model*> {
protected:
    // The margins of these holdings add up as the stand-in's do, so the limit is about as given.
    void start_with(double limit, std::vector<Position> positions, bool cancels = true) {
        blueprint.policies.model = GetParam();
        blueprint.run_time = 20ms;
        blueprint.run_time_per_holding = {};
        client = add_account(blueprint.firm, limit, std::move(positions), cancels);
        start();
        world().run_for(2s);
    }
    // The audit knows only the stand-in.
    void TearDown() override {
        if (HasFatalFailure()) return;
        const Result<> settled = cluster().settle();
        EXPECT_TRUE(settled) << settled.error();
    }
    [[nodiscard]] static bool has_groups() { return GetParam()->source == model::Source::groups; }
    Order buying_back(Quantity quantity, InstrumentId instrument) {
        Order made = order(client, quantity, instrument);
        made.closes = true;
        return made;
    }
    static Order at(double price, Order order) {
        order.price = price_near(price);
        return order;
    }
    bool passes(std::uint32_t gateway, const Order& order) {
        const Reason answer = reason(gateway, order, 500ms);
        EXPECT_NE(verdict_of(answer), Verdict::refuse_unavailable) << name_of(answer);
        return answer == Reason::none;
    }

    AccountId client{};
};

TEST_P(Cover, ADeficitIsClosedOnSeveralGatewaysAtTheMarket) {
    start_with(-5000, {{alfa, 0, 900}, {delta, 0, 1000}});
    EXPECT_FALSE(passes(0, order(client, 1)));
    for (std::uint32_t gateway = 0; gateway < 3; ++gateway) {
        Order sale = filling(closing(client, 300));
        sale.price = market_price;
        EXPECT_TRUE(passes(gateway, sale));
    }
    EXPECT_TRUE(passes(0, filling(closing(client, 1000, delta))));
    world().run_for(1s);
    EXPECT_TRUE(detail(client).positions.empty());
}

TEST_P(Cover, APriceThatCostsMoreThanTheSaleFreesIsBlockedAndAFairOneIsNot) {
    start_with(0, {{alfa, 0, 1000}});
    EXPECT_FALSE(passes(0, at(87, closing(client, 1000))));
    EXPECT_TRUE(passes(0, at(89, closing(client, 1000))));
}

TEST_P(Cover, NoUnderlyingsSlackPaysForAnother) {
    start_with(0, {{alfa, 0, 1000}});
    EXPECT_FALSE(passes(0, sale(client, 10, delta)));
    EXPECT_EQ(passes(0, order(client, 100, alfa_put)), has_groups());
}

TEST_P(Cover, OneLegOfAHedgeStays) {
    start_with(0, {{alfa, 0, 1000}, {alfa_put, 0, 100}});
    EXPECT_FALSE(passes(0, closing(client, 100, alfa_put)));
    EXPECT_TRUE(passes(0, filling(closing(client, 1000))));
    world().run_for(1s);
    EXPECT_TRUE(passes(1, closing(client, 100, alfa_put)));
}

// Short calls that outweigh the stock can be bought back, but then the stock is what loses.
TEST_P(Cover, OrdersThatEachLowerTheMarginDoNotPassTogetherIfTheyRaiseIt) {
    start_with(0, {{alfa, 0, 1000}, {alfa_call, 0, -300}});
    const Quantity passed = approved_of_rivals(buying_back(100, alfa_call), 1s);
    EXPECT_GE(passed, 100);
    EXPECT_LT(passed, 300);
}

TEST_P(Cover, AnOrderIsRepricedWithinWhatItFrees) {
    start_with(-1000, {{alfa, 0, 1000}});
    const Ticket* latest = &ask(0, at(101, closing(client, 1000)), 500ms);
    ASSERT_TRUE(latest->approved());
    for (const double price : {99.0, 80.0, 98.0}) {
        world().run_for(500ms);
        Order amend = at(price, closing(client, 1000));
        amend.replaces = {latest->answer.value_or(Answer{}).token, 1000};
        const Ticket& ticket = ask(0, amend, 500ms);
        EXPECT_EQ(ticket.approved(), price > 90) << price;
        if (ticket.approved()) latest = &ticket;
    }
    world().run_for(100ms);
    EXPECT_EQ(open_orders(), 1U);
    cluster().gateway(0).cancel(latest->answer.value_or(Answer{}).token);
    world().run_for(500ms);
    EXPECT_TRUE(passes(1, closing(client, 1000)));
}

TEST_P(Cover, ItOutlastsItsLeaderAndItsGateway) {
    start_with(500, {{alfa, 0, 1000}});
    ASSERT_TRUE(passes(0, closing(client, 1000)));
    const auto expect_it_counts = [&] {
        world().run_for(4s);
        EXPECT_EQ(open_orders(), 1U);
        EXPECT_EQ(detail(client).row.deficit, 0);
        EXPECT_FALSE(passes(1, sale(client, 1100)));
        EXPECT_TRUE(passes(1, filling(order(client, 1, delta))));
    };
    const NodeId leader = cluster().leader(blueprint.settings.topology.shard_of(client));
    for (const NodeId node : {leader, gateway_node(0)}) {
        cluster().apply(Fault::kill, node);
        expect_it_counts();
        cluster().apply(Fault::start, node);
    }
}

TEST_P(Cover, AFillOfItNeitherAlertsNorCancels) {
    start_with(200, {{alfa, 0, 1000}});
    ASSERT_TRUE(passes(1, order(client, 10, delta)));
    const std::size_t alerts = cluster().alerts().size();
    ASSERT_TRUE(passes(0, filling(closing(client, 1000))));
    world().run_for(1s);
    EXPECT_EQ(open_orders(), 1U);
    EXPECT_EQ(cluster().alerts().size(), alerts);
}

TEST_P(Cover, AFillThatItsGatewayHasNotReportedBlocksNothing) {
    start_with(200, {{alfa, 0, 1000}});
    Order sale = at(97, closing(client, 1000));
    sale.venue_data = venue::fill_after(20'000, 1000);
    ASSERT_TRUE(passes(0, sale));
    world().run_for(10ms);
    cluster().apply(Fault::pause, gateway_node(0));
    for (int turn = 0; turn < 10; ++turn) {
        world().run_for(20ms);
        EXPECT_NE(verdict_of(reason(1, order(client, 1, delta))), Verdict::block) << turn;
    }
    cluster().apply(Fault::resume, gateway_node(0));
    EXPECT_TRUE(insist(1, order(client, 500, delta), 1s));
}

TEST_P(Cover, AStopThatOnlyClosesStaysHoweverFarTheMarketIs) {
    start_with(10, {{alfa, 0, -1000}});
    Order stop = at(132, buying_back(1000, alfa));
    stop.handling.stop_price = price_near(130);
    ASSERT_TRUE(passes(0, stop));
    cluster().market().set(alfa, price_near(70));
    world().run_for(2s);
    EXPECT_EQ(open_orders(), 1U);
    EXPECT_TRUE(passes(1, order(client, 4000, delta)));
}

TEST_P(Cover, SpendsNoSlackThatAPaidOrderRestsOn) {
    start_with(100'000, {{alfa, 0, 1000}}, /*cancels=*/false);
    ASSERT_TRUE(passes(0, sale(client, 1900)));
    command({.kind = CommandKind::transfer, .target = raw(client), .amount = money_below(-99'900)});
    world().run_for(1s);
    EXPECT_FALSE(ask(1, closing(client, 1000), 500ms).approved());
}

TEST_P(Cover, SpendsNoSlackOfAnAdoptedOrderThatNoLongerFits) {
    start_with(10'000, {{alfa, 0, 10}}, /*cancels=*/false);
    ASSERT_TRUE(passes(0, order(client, 800)));
    world().run_for(100ms);
    cluster().apply(Fault::kill, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    cluster().market().set(alfa, price_near(90), prices::Remark::of(/*is_confirmed=*/true, 0));
    world().run_for(3s);
    EXPECT_FALSE(ask(1, sale(client, 1500), 500ms).approved());
    EXPECT_TRUE(ask(1, closing(client, 10), 500ms).approved());
}

TEST_P(Cover, IsVoidOncePricesHaveMoved) {
    start_with(100, {{alfa, 0, -1000}});
    const Order bid = at(110, buying_back(1000, alfa));
    ASSERT_FALSE(ask(0, bid).approved());
    world().run_for(30ms);
    cluster().market().set(alfa, price_near(97.5));
    world().run_for(60ms);
    EXPECT_FALSE(ask(0, bid, 100ms).approved());
}

TEST_P(Cover, IsRecalledOnceAnotherNameOfItsGroupHasMoved) {
    start_with(100, {{alfa, 0, 1000}, {alfa_put, 0, -100}});
    const Order offer = closing(client, 1000);
    ASSERT_FALSE(ask(0, offer).approved());
    world().run_for(30ms);
    cluster().market().set(alfa_put, price_near(0.29));
    world().run_for(30ms);
    EXPECT_FALSE(has_groups() && ask(0, offer).approved());
    EXPECT_TRUE(ask(0, offer, 500ms).approved());
}

TEST_P(Cover, IsVoidOnceAnotherNameHasMovedWhileNoLedgerIsHeard) {
    start_with(100, {{alfa, 0, 1000}, {alfa_put, 0, -100}});
    const Order offer = closing(client, 1000);
    ASSERT_FALSE(ask(0, offer).approved());
    world().run_for(30ms);
    const auto set_ledgers = [&](Fault fault) {
        for (std::uint32_t each = 0; each < blueprint.settings.topology.ledgers; ++each)
            cluster().apply(fault, {Role::ledger, each});
    };
    set_ledgers(Fault::pause);
    cluster().market().set(alfa_put, price_near(0.29));
    world().run_for(50ms);
    EXPECT_FALSE(ask(0, offer).approved());
    set_ledgers(Fault::resume);
    EXPECT_TRUE(insist(0, offer, 1s));
}

// At 110 the calls make a rise the worst case, which seems to leave slack in a fall.
TEST_P(Cover, RestsOnNoSlackThatASmallPrintMakes) {
    blueprint.settings.gain_wait = 10s;
    start_with(100, {{alfa_call, 0, -1000}, {alfa_put, 0, -1000}});
    cluster().market().set(alfa, price_near(110));
    world().run_for(2s);
    EXPECT_FALSE(ask(0, at(100, order(client, 5000)), 500ms).approved());
}

TEST_P(Cover, LetsAHolderCloseInAFallThatIsInDoubt) {
    blueprint.settings.gain_wait = 10s;
    start_with(100, {{alfa, 0, 1000}, {delta, 0, -1000}});
    cluster().market().set(alfa, price_near(95));
    cluster().market().set(delta, price_near(71));
    world().run_for(2s);
    EXPECT_TRUE(passes(0, at(95, closing(client, 1000))));
    Order back = at(71, order(client, 1000, delta));
    back.closes = true;
    EXPECT_TRUE(passes(0, back));
}

TEST_P(Cover, IsNotGivenAtAJump) {
    blueprint.settings.gain_wait = 10s;
    start_with(1000, {{alfa, 0, 1000}});
    cluster().market().set(alfa, price_near(50));
    world().run_for(1s);
    EXPECT_FALSE(ask(0, at(50, closing(client, 1000)), 500ms).approved());
    command({.kind = CommandKind::confirm_prices, .scope = Scope::firm});
    world().run_for(1s);
    EXPECT_TRUE(passes(0, at(50, closing(client, 1000))));
}

INSTANTIATE_TEST_SUITE_P(, Cover, testing::Values(&model::by_groups, &model::by_limit),
                         [](const auto& each) { return each.index == 0 ? "Groups" : "Limit"; });

// Prices stand still, so only an order can lower a limit.
class CoverAtRandom : public Scenario, public testing::WithParamInterface<int> {
protected:
    void TearDown() override {}

    void trade_through_a_crash(Random& random) {
        Traders traders(cluster(), 2);
        traders.trade(4s, 1ms);
        traders.follow_strategies(4s, 10ms);
        world().run_for(1s);
        const NodeId node = random.chance(0.5) ? cluster().leader(0) : gateway_node(0);
        cluster().apply(Fault::kill, node);
        world().run_for(1s);
        cluster().apply(Fault::start, node);
        world().run_for(3s);
    }
    std::size_t covered_orders() {
        std::size_t count = 0;
        for (std::uint32_t index = 0; index < blueprint.settings.topology.gateways; ++index) {
            count +=
                std::ranges::count_if(cluster().gateway(index).tickets(), [](const Ticket& each) {
                    return each.approved() && each.answer->token.unit_charge == covered_charge;
                });
        }
        return count;
    }
    // Cover that was never given back would now take room.
    void expect_nothing_held_once_flat(AccountId account) {
        command(
            {.kind = CommandKind::transfer, .target = raw(account), .amount = money_below(1e7)});
        for (const Position& held : detail(account).positions) {
            const Order close = held.quantity > 0 ? sale(account, held.quantity, held.instrument)
                                                  : order(account, -held.quantity, held.instrument);
            ASSERT_TRUE(insist(0, filling(close), 2s));
        }
        world().run_for(1500ms);
        EXPECT_NEAR(to_double(detail(account).row.exposure), 0, 0.01) << raw(account);
    }
};

TEST_P(CoverAtRandom, NoRunFindsADeficitDeepenedAndAllCoverComesBack) {
    Random random(GetParam());
    blueprint.policies.model = GetParam() % 2 == 0 ? &model::by_groups : &model::by_limit;
    blueprint.firm = make_firm(random, make_instruments(), 2);
    add_account(blueprint.firm, -500, {{alfa, 0, 400}, {alfa_put, 0, 20}, {delta, 0, -300}});
    blueprint.run_time = random.spread(5ms, 100ms);
    blueprint.run_time_per_holding = {};
    start();
    world().run_for(2s);
    trade_through_a_crash(random);
    const Result<> settled = cluster().settle();
    ASSERT_TRUE(settled) << settled.error();
    std::map<std::uint64_t, std::int64_t> floors;
    for (const Traced& run : traced(TraceKind::run_computed, {})) {
        const std::int64_t floor = std::min<std::int64_t>(0, run.trace.values[1]);
        ASSERT_GE(run.trace.values[1],
                  floors.try_emplace(run.trace.subject, floor).first->second - 50'000)
            << run.trace.subject;
    }
    EXPECT_GT(covered_orders(), 0U);
    for (std::uint32_t id = 2; id < blueprint.firm.accounts().size(); ++id) {
        expect_nothing_held_once_flat(AccountId{id});
    }
}

INSTANTIATE_TEST_SUITE_P(, CoverAtRandom, testing::Range(0, 8));

class ProtectiveStop : public Scenario {
    void TearDown() override {}  // A history doesn't tell a stop from a limit order.
};

TEST_F(ProtectiveStop, NeedsNoRoomUnderTheStandInButForWhatItPaysBeyondItsStop) {
    const AccountId client = add_account(blueprint.firm, 500, {{alfa, 0, -1000}});
    start();
    Order stop = order(client, 1000);
    stop.handling.stop_price = price_near(115);
    stop.price = market_price;
    EXPECT_EQ(reason(0, stop, 100ms), Reason::no_headroom);
    stop.closes = true;
    stop.price = price_near(130);
    EXPECT_EQ(reason(0, stop, 100ms), Reason::no_headroom);
    stop.price = market_price;
    ASSERT_EQ(reason(0, stop, 100ms), Reason::none);
    cluster().market().set(alfa, price_near(99));
    world().run_for(2s);
    EXPECT_EQ(open_orders(), 1U);
    EXPECT_EQ(reason(1, order(client, 100, delta), 100ms), Reason::none);
}

}  // namespace
}  // namespace headroom::sim
