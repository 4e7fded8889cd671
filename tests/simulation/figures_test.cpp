// What a ledger and a gateway tell the risk desk: each figure is exact, or is marked as not known.
#include "scenario.h"

namespace headroom::sim {
namespace {

class Figures : public Scenario {
protected:
    Figures() { blueprint.run_time = 30s; }

    AccountRow row(AccountId account) { return detail(account).row; }
    bool changes(const Command& given) {
        const std::uint64_t id = cluster().tool().command(given);
        EXPECT_TRUE(world().run_until([&] { return cluster().tool().finished(id); }, 5s));
        EXPECT_FALSE(cluster().tool().given().back().is_rejected);
        return !cluster().tool().changed_nothing(id);
    }
};

TEST_F(Figures, AGatewaysReserveAgainstMovesIsNoExposure) {
    const AccountId bidder = add_account(blueprint.firm, 10'000'000, {});
    start();
    Order bid = order(bidder, 5000);
    bid.price = price_near(90);
    ASSERT_EQ(reason(0, bid, 1s), Reason::none);
    for (const double factor : {1.02, 1 / 1.02, 1.02, 1 / 1.02}) {
        cluster().market().move({alfa}, factor);
        world().run_for(1500ms);
    }
    EXPECT_NEAR(to_double(row(bidder).exposure), 60'000, 1500);
    EXPECT_NEAR(to_double(row(bidder).room), 10'000'000 - 60'000, 1500);
}

TEST_F(Figures, WhatLostGatewaysHoldIsNotShownAsOpenOrders) {
    const AccountId bidder = add_account(blueprint.firm, 100'000, {{delta, 0, 10}});
    start();
    ASSERT_EQ(reason(0, order(bidder, 100), 1s), Reason::none);
    world().run_for(1500ms);
    // No exchange can close their logins, so their budgets are not reclaimed.
    cluster().apply(Fault::pause, {Role::exchange, 0});
    for (std::uint32_t index = 0; index < 3; ++index)
        cluster().apply(Fault::kill, gateway_node(index));
    world().run_for(5s);
    cluster().market().move({delta}, 0.94);
    world().run_for(30s);
    const AccountRow lost = row(bidder);
    EXPECT_LT(to_double(lost.exposure - lost.unaccounted), 1210);
    EXPECT_GT(to_double(lost.unaccounted), 10'000);
    EXPECT_NEAR(to_double(lost.room + lost.exposure), 100'000, 100);
    EXPECT_EQ(lost.stop, Reason::budget_elsewhere);

    cluster().apply(Fault::resume, {Role::exchange, 0});
    for (std::uint32_t index = 0; index < 3; ++index)
        cluster().apply(Fault::start, gateway_node(index));
    world().run_for(5s);
    EXPECT_EQ(row(bidder).unaccounted, Money{});
    EXPECT_EQ(row(bidder).stop, Reason::none);
}

TEST_F(Figures, AMoveIsThePricesOwnWhateverItsScanRange) {
    Instrument calm = blueprint.firm.instruments()[raw(alfa)];
    calm.symbol = "CALM";
    calm.contract.scan_range = 0.08;
    calm.contract.underlying =
        InstrumentId{static_cast<std::uint32_t>(blueprint.firm.instruments().size())};
    const InstrumentId id = blueprint.firm.add(calm).value();
    const AccountId holder = add_account(blueprint.firm, 100'000, {{id, 0, 100}});
    start();
    cluster().market().move({id}, 0.95);
    world().run_for(200ms);
    EXPECT_NEAR(row(holder).move, 0.05, 1e-6);
}

TEST_F(Figures, AGatewaySaysFromWhenItRemembersDenials) {
    start();
    const auto activity = [&] { return cluster().tool().activity(0, tight).value(); };
    ASSERT_EQ(reason(0, order(tight, 1000)), Reason::no_headroom);
    world().run_for(10ms);
    const std::int64_t first_ns = activity().denials.at(0).wall_ns;
    EXPECT_LE(activity().denials_from_ns, first_ns);
    for (int count = 0; count < 8; ++count) {
        world().run_for(10ms);
        reason(0, order(tight, 1000));
    }
    world().run_for(10ms);
    const std::int64_t ninth_ns = activity().denials.at(0).wall_ns;
    EXPECT_GT(activity().denials_from_ns, first_ns);
    cluster().apply(Fault::kill, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    world().run_for(1s);
    EXPECT_TRUE(activity().denials.empty());
    EXPECT_GT(activity().denials_from_ns, ninth_ns);
}

TEST_F(Figures, TheLedgerSaysWhenACommandChangesNothing) {
    using enum CommandKind;
    start();
    EXPECT_FALSE(changes({.kind = revive, .target = raw(tight)}));
    EXPECT_FALSE(changes({.kind = restrict, .target = raw(alfa)}));
    EXPECT_FALSE(changes({.kind = cap_limit, .target = raw(tight), .amount = money_max}));
    EXPECT_FALSE(changes({.kind = transfer, .target = raw(tight)}));
    EXPECT_FALSE(changes({.kind = open_day}));
    const Controls own{.quantity_max = 5};
    for (const Command& each : std::vector<Command>{
             {.kind = kill, .target = raw(tight)},
             {.kind = kill, .flag = 1, .target = raw(tight)},
             {.kind = revive, .target = raw(tight)},
             {.kind = kill, .scope = Scope::firm},
             {.kind = revive, .scope = Scope::firm},
             {.kind = cap_limit, .target = raw(tight), .amount = money_above(500)},
             {.kind = restrict, .flag = raw(Restriction::all), .target = raw(alfa)},
             {.kind = restrict, .flag = raw(Restriction::opening), .target = raw(alfa)},
             {.kind = restrict, .target = raw(alfa)},
             {.kind = set_controls, .controls = own},
             {.kind = set_own_controls, .target = raw(tight), .controls = own},
             {.kind = close_day},
             {.kind = open_day}}) {
        EXPECT_TRUE(changes(each)) << int{raw(each.kind)};
        EXPECT_FALSE(changes(each)) << int{raw(each.kind)};
    }
}

}  // namespace
}  // namespace headroom::sim
