// The moments around a change of contracts, which only simulated time can hit.
#include "scenario.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

constexpr InstrumentId put{5};

class Revising : public Scenario {
protected:
    // The audit knows only the first edition, so these tests state the right values themselves.
    void TearDown() override {}

    Command change(InstrumentId id, double Contract::*field, double value) {
        Contract contract = blueprint.firm.contract(id);
        contract.*field = value;
        return {.kind = CommandKind::revise,
                .revision = {{.extent = blueprint.firm.extent(),
                              .edition = edition_++,
                              .contracts = {{id, 0, contract}}}}};
    }
    Command wider_alfa() { return change(alfa, &Contract::scan_range, 0.24); }
    double limit_of(AccountId id) { return to_double(detail(id).row.limit); }
    // Of orders for one DELTA, on each gateway that is named.
    std::size_t approvals_during(Duration time, AccountId id,
                                 const std::vector<std::uint32_t>& gateways) {
        std::size_t approvals = 0;
        for (const Duration end = world().now() + time; world().now() < end; world().run_for(5ms)) {
            for (const auto each : gateways) approvals += ask(each, order(id, 1, delta)).approved();
        }
        return approvals;
    }

    // As `tight`, but a deficit leaves its orders open.
    const AccountId patient = add_account(blueprint.firm, 1300, {}, false);
    std::uint32_t edition_ = 0;
};

// The call is worth a few dollars at its first strike, and over 50 at the new one.
TEST_F(Revising, TheSimulatedExchangeValuesAnOptionByItsNewTerms) {
    start();
    command(change(alfa_call, &Contract::strike, 50));
    Order stop = filling(sale(roomy, 1, alfa_call));
    stop.price = stop.handling.stop_price = price_near(40);
    const Ticket* waiting = insist(0, stop, 2s);
    ASSERT_NE(waiting, nullptr);
    world().run_for(1s);
    EXPECT_EQ(waiting->last_report, std::nullopt);
}

TEST_F(Revising, TheSimulatedExchangeValuesAnImportedOption) {
    start();
    Contract call = blueprint.firm.contract(alfa_call);
    call.strike = 50;
    const InstrumentId added{blueprint.firm.extent().instruments};
    command({.kind = CommandKind::add_instruments,
             .target = raw(added),
             .instruments = {{"C50", "metals", call}}});
    world().run_for(1s);
    std::vector<const Ticket*> stops;
    for (const double price : {40, 60}) {
        Order stop = filling(sale(roomy, 1, alfa_call));
        stop.instrument = added;
        stop.price = stop.handling.stop_price = price_near(price);
        stops.push_back(insist(0, stop, 2s));
        ASSERT_NE(stops.back(), nullptr);
    }
    world().run_for(1s);
    EXPECT_EQ(stops[0]->last_report, std::nullopt);
    EXPECT_EQ(stops[1]->last_report, ReportKind::fill);
}

TEST_F(Revising, ARunOnOldContractsDoesNotCount) {
    blueprint.run_time = 1s;
    start();
    const auto is_running = [&] {
        return std::ranges::count(traced(TraceKind::run_started, world().now() - 1ms), raw(geared),
                                  [](const Traced& each) { return each.trace.subject; }) != 0;
    };
    ASSERT_TRUE(world().run_until(is_running, 20s));
    command(wider_alfa());
    EXPECT_TRUE(insist(0, order(farmer, 1, delta), 50ms));
    EXPECT_EQ(approvals_during(4s, geared, {0, 1}), 0U);
    EXPECT_NEAR(limit_of(geared), 3000 - 12'000, 1);
    EXPECT_NEAR(limit_of(investor), 100'000 - 12'000, 1);
    EXPECT_TRUE(insist(0, order(investor, 1), 50ms));
}

TEST_F(Revising, AccountsTakeTurnsWhenChangesComeFasterThanRuns) {
    std::vector<AccountId> holders;
    while (holders.size() < 12) holders.push_back(add_account(blueprint.firm, 1e4, {{alfa, 0, 1}}));
    start();
    const Duration began = world().now();
    for (int turn = 0; turn < 40; ++turn) {
        command(change(alfa, &Contract::scan_range, 0.13 + 0.001 * turn));
        world().run_for(100ms);
    }
    const std::vector<Traced> runs = traced(TraceKind::run_started, began + 100ms);
    for (const AccountId id : holders) {
        EXPECT_NE(
            std::ranges::count(runs, raw(id), [](const Traced& run) { return run.trace.subject; }),
            0);
    }
}

TEST_F(Revising, OpenOrdersAreChargedByTheNewContractsAndFreeItAll) {
    start();
    ASSERT_TRUE(insist(0, order(patient, 80), 200ms));
    command(wider_alfa());
    EXPECT_EQ(approvals_during(1s, patient, {0, 1}), 0U);
    ASSERT_TRUE(cluster().tool().exchange(0, venue::ExchangeAction::cancel_all));
    world().run_for(1s);
    EXPECT_NEAR(to_double(detail(patient).row.exposure), 0, 0.01);
    EXPECT_FALSE(insist(1, order(patient, 56), 200ms));
    EXPECT_TRUE(insist(1, order(patient, 50), 200ms));
}

TEST_F(Revising, AnOptionsQuotesAreDropped) {
    start();
    const Ticket* before = insist(0, order(roomy, 100, put), 200ms);
    ASSERT_TRUE(before);
    const double charge = to_double(before->answer.value_or(Answer{}).charge);
    // The bid can't lose more than its price, but an offer's hold has no such bound.
    const Ticket* offer = insist(0, sale(roomy_too, 100, put), 200ms);
    ASSERT_TRUE(offer);
    command(change(put, &Contract::volatility, 0.9));
    world().run_for(500ms);
    EXPECT_GT(to_double(detail(roomy_too).row.exposure),
              to_double(offer->answer.value_or(Answer{}).charge) + 3 * charge);
    const Ticket* after = insist(0, order(roomy_too, 100, put), 50ms);
    ASSERT_TRUE(after);
    EXPECT_GT(to_double(after->answer.value_or(Answer{}).charge), 3 * charge);
}

TEST_F(Revising, ASilentGatewaysOrdersCountByTheNewContracts) {
    start();
    ASSERT_TRUE(insist(0, order(patient, 30), 200ms));
    ASSERT_TRUE(insist(1, order(patient, 1, delta), 200ms));
    world().run_for(20ms);
    cluster().apply(Fault::cut, gateway_node(0));
    cluster().tool().command(change(alfa, &Contract::scan_range, 0.6));
    world().run_for(20ms);
    EXPECT_EQ(approvals_during(600ms, patient, {1}), 0U);
    cluster().apply(Fault::kill, cluster().leader(0));
    EXPECT_EQ(approvals_during(4s, patient, {1}), 0U);
    EXPECT_TRUE(insist(1, order(roomy, 1), 100ms));
}

TEST_F(Revising, AFillOnItsWayDoesNotCountAtItsOldCharge) {
    start();
    cluster().tool().control(0, {.action = venue::ExchangeAction::stall_fills, .stall = 800ms});
    Order filled = order(patient, 80);
    filled.venue_data = venue::fill_after(1000, 80);
    ASSERT_TRUE(insist(0, filled, 200ms));
    world().run_for(30ms);
    command(wider_alfa());
    EXPECT_EQ(approvals_during(2s, patient, {0, 1}), 0U);
    EXPECT_EQ(detail(patient).positions.size(), 1U);
    EXPECT_TRUE(insist(1, order(roomy, 1), 100ms));
}

TEST_F(Revising, AShardThatLacksTheEditionHasNoLease) {
    start();
    const NodeId lagging = cluster().leader(1);
    ASSERT_NE(lagging, cluster().leader(0));
    world().cut(Operator::id, lagging);
    cluster().tool().command(change(alfa, &Contract::scan_range, 0.06));
    world().run_for(200ms);
    EXPECT_EQ(reason(0, order(roomy, 1)), Reason::none);
    EXPECT_EQ(reason(0, order(roomy_too, 1)), Reason::lease_expired);
}

TEST_F(Revising, ItOutlastsCheckpointsAndARestartOfEverything) {
    blueprint.replica_sizes = {1 << 10};
    start();
    command(wider_alfa());
    command({.kind = CommandKind::close_day});
    command({.kind = CommandKind::revise,
             .revision = {{.extent = blueprint.firm.extent(),
                           .edition = 1,
                           .starts_day = 1,
                           .days = 31,
                           .splits = {{delta, 2, 1}},
                           .awaited = {{delta, 1, price_near(53)}}}}});
    command({.kind = CommandKind::open_day});
    world().run_for(10s);
    for (const Fault fault : {Fault::kill, Fault::start}) {
        for (std::uint32_t index = 0; index < blueprint.settings.topology.ledgers; ++index) {
            cluster().apply(fault, {Role::ledger, index});
        }
        cluster().apply(fault, gateway_node(0));
    }
    world().run_for(5s);
    EXPECT_EQ(reason(0, order(roomy, 1, put)), Reason::restricted);
    EXPECT_EQ(reason(0, order(roomy, 1, delta)), Reason::restricted);
    EXPECT_EQ(reason(0, order(farmer, 1)), Reason::recalled);
    EXPECT_NEAR(limit_of(investor), 100'000 - 12'000, 1);
    const Ticket* ticket = insist(0, order(roomy, 1), 100ms);
    ASSERT_TRUE(ticket);
    EXPECT_NEAR(to_double(ticket->answer.value_or(Answer{}).charge), 24, 0.5);

    cluster().market().set(delta, price_near(37.5));
    EXPECT_TRUE(insist(0, order(farmer, 1, delta), 200ms));
    EXPECT_NEAR(limit_of(farmer), 3000, 1);
}

}  // namespace
}  // namespace headroom::sim
