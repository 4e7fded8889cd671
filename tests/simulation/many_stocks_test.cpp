// The prices that a leader notes for its successor must fit the journal, however many there are.
#include "scenario.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

// All of them are 3.6 MB. At 699,051 they would be more than an entry may hold.
TEST(ManyStocks, AreNotedOverSeveralEntries) {
    Blueprint blueprint{.firm = make_instruments(), .keeper_sizes = {}, .replica_sizes = {}};
    Topology& topology = blueprint.settings.topology;
    topology.shards = topology.ledgers = topology.gateways = topology.exchanges = 1;
    for (int number = 0; number < 300'000; ++number) {
        ASSERT_TRUE(blueprint.firm.add(
            Instrument{fmt::format("S{}", number), "metals", blueprint.firm.contract(alfa)}));
    }
    add_account(blueprint.firm, 1000);
    Cluster cluster(1, blueprint);
    std::size_t largest = 0;
    cluster.world().on_send = [&](NodeId from, NodeId to, Frame frame) {
        if (from.role == Role::ledger && to.role == Role::keeper)
            largest = std::max(largest, frame.body.size());
        return true;
    };
    const Result<> ready = cluster.wait_until_ready();
    ASSERT_TRUE(ready) << ready.error();
    EXPECT_GT(largest, journal::entry_bytes_max / 16);
    EXPECT_LT(largest, journal::entry_bytes_max / 4);
}

TEST(ManyOptions, AreCaughtUpWithByAGatewayInPartsAndByAStandby) {
    Blueprint blueprint{.firm = make_instruments(), .keeper_sizes = {}, .replica_sizes = {}};
    Topology& topology = blueprint.settings.topology;
    topology.shards = topology.exchanges = 1;
    topology.gateways = topology.ledgers = 2;
    Reference& firm = blueprint.firm;
    const Contract call{.underlying = alfa,
                        .kind = InstrumentKind::call,
                        .scan_range = 0.1,
                        .strike = to_double(firm.contract(alfa).opening_price),
                        .expiry_days = 90,
                        .volatility = 0.2};
    std::array<std::vector<Revised>, 3> parts;
    InstrumentId last{};
    for (std::size_t number = 0; number < 120'000; ++number) {
        last = firm.add(Instrument{fmt::format("C{}", number), "", call}).value_or(alfa);
        parts[number % 3].push_back({last, 0, firm.contract(last)});
        parts[number % 3].back().contract.volatility = 0.9;
    }
    add_account(firm, 100'000);
    Cluster cluster(1, blueprint);
    const auto charge_on = [&](std::uint32_t gateway) {
        EXPECT_TRUE(cluster.wait_until_ready());
        Money charge;
        EXPECT_TRUE(
            cluster.world().run_until([&] { return cluster.gateway(gateway).ready(); }, 1s));
        for (int tries = 0; tries < 20 && charge == Money{}; ++tries) {
            const Ticket& ticket = cluster.gateway(gateway).send(
                {.instrument = last, .side = Side::sell, .quantity = 1, .price = price_near(1000)});
            cluster.world().run_for(20ms);
            if (ticket.approved()) charge = ticket.answer.value_or(Answer{}).token.unit_charge;
        }
        return to_double(charge);
    };
    const double before = charge_on(0);
    cluster.apply(Cluster::Fault::kill, {Role::gateway, 1});
    for (std::uint32_t edition = 0; edition < parts.size(); ++edition) {
        const std::uint64_t id = cluster.tool().command(
            {.kind = CommandKind::revise,
             .revision = {
                 {.extent = firm.extent(), .edition = edition, .contracts = parts[edition]}}});
        ASSERT_TRUE(cluster.world().run_until([&] { return cluster.tool().finished(id); }, 3s));
    }
    std::size_t largest = 0;
    cluster.world().on_send = [&](NodeId /*from*/, NodeId to, Frame frame) {
        if (to.role == Role::gateway) largest = std::max(largest, frame.body.size());
        return true;
    };
    cluster.apply(Cluster::Fault::start, {Role::gateway, 1});
    EXPECT_GT(charge_on(1), 1.1 * before);
    EXPECT_EQ(charge_on(1), charge_on(0));
    EXPECT_LT(largest, 2U << 20);

    // A standby has kept marks ready since before the fall.
    cluster.world().run_for(4100ms);
    const Price fallen = price_near(0.98 * call.strike);
    cluster.market().set(alfa, fallen);
    cluster.world().run_for(100ms);
    cluster.apply(Cluster::Fault::kill, cluster.leader(0));
    cluster.world().run_for(500ms);
    const auto view = cluster.tool().shard(0, {.brief = 1, .with_marks = 1});
    EXPECT_EQ(view.value_or(ShardView{}).marks.at(raw(alfa)), fallen);
}

// A ledger applies an entry in one turn, and 25,000 instruments take it over 40 ms.
// An adapter asks so ten times a second.
TEST(ManyStocks, HaveTooManyOptionsForOneView) {
    Blueprint blueprint{.firm = make_instruments(), .keeper_sizes = {}, .replica_sizes = {}};
    Topology& topology = blueprint.settings.topology;
    topology.shards = topology.ledgers = topology.gateways = topology.exchanges = 1;
    const Contract call{.underlying = alfa,
                        .kind = InstrumentKind::call,
                        .scan_range = 0.1,
                        .strike = 100,
                        .expiry_days = 30,
                        .volatility = 0.3};
    for (int each = 0; each < 70'000; ++each)
        ASSERT_TRUE(blueprint.firm.add(Instrument{fmt::format("O{}", each), "", call}));
    add_account(blueprint.firm, 1000);
    Cluster cluster(1, blueprint);
    ASSERT_TRUE(cluster.wait_until_ready());
    const Extent extent = blueprint.firm.extent();
    for (const Command& command :
         {Command{.kind = CommandKind::close_day},
          Command{.kind = CommandKind::open_day, .revision = {Revision{extent, 0, 1, 1}}}}) {
        const std::uint64_t id = cluster.tool().command(command);
        ASSERT_TRUE(cluster.world().run_until([&] { return cluster.tool().finished(id); }, 3s));
    }
    constexpr NodeId adapter{Role::exchange, 0};
    ShardView view;
    cluster.world().on_send = [&](NodeId /*from*/, NodeId to, Frame frame) {
        if (to != adapter || frame.type != ShardView::type) return true;
        view = wire::decode<ShardView>(frame.body).value_or(view);
        return false;
    };
    cluster.world().host(adapter).send(
        {Role::ledger, 0}, ShardQuery{.brief = 1, .with_additions = 1, .known = extent});
    ASSERT_TRUE(cluster.world().run_until([&] { return view.edition.number == 1; }, 1s));
    cluster.world().on_send = {};
    EXPECT_EQ(view.edition.contracts.size(), 0U);
    EXPECT_EQ(view.has_next_page, 1);
}

TEST(ManyStocks, AnImportThatReleaseFiveTookIsStillTaken) {
    Blueprint blueprint{.firm = make_instruments(), .keeper_sizes = {}, .replica_sizes = {}};
    Topology& topology = blueprint.settings.topology;
    topology.shards = topology.ledgers = topology.gateways = topology.exchanges = 1;
    blueprint.settings.additions_max = 42'000;
    add_account(blueprint.firm, 1000);
    Command import{.kind = CommandKind::add_instruments,
                   .target = blueprint.firm.extent().listings()};
    while (import.instruments.size() < blueprint.settings.additions_max) {
        import.instruments.push_back({fmt::format("S{:020}", import.instruments.size()), "metals",
                                      blueprint.firm.contract(alfa)});
    }
    const std::size_t growth = import.instruments.size() * (sizeof(Contract) - 64);
    ASSERT_LT(wire::encode(import).size() - growth, 4U << 20);
    Cluster cluster(1, blueprint);
    const Result<> ready = cluster.wait_until_ready();
    ASSERT_TRUE(ready) << ready.error();
    const std::uint64_t id = cluster.tool().command(import);
    ASSERT_TRUE(cluster.world().run_until([&] { return cluster.tool().finished(id); }, 3s));
    EXPECT_GT(cluster.tool().shard(0).value_or(ShardView{}).extent.instruments, 42'000U);
}

TEST(ManyStocks, AreImportedInShortTurns) {
    Blueprint blueprint{.firm = make_instruments(), .keeper_sizes = {}, .replica_sizes = {}};
    Topology& topology = blueprint.settings.topology;
    topology.shards = topology.ledgers = topology.gateways = topology.exchanges = 1;
    blueprint.settings.additions_max = 25'000;
    add_account(blueprint.firm, 1000);
    Command import{.kind = CommandKind::add_instruments,
                   .target = blueprint.firm.extent().listings()};
    while (import.instruments.size() < blueprint.settings.additions_max) {
        import.instruments.push_back({fmt::format("S{}", import.instruments.size()), "metals",
                                      blueprint.firm.contract(alfa)});
    }
    Cluster cluster(1, blueprint);
    const Result<> ready = cluster.wait_until_ready();
    ASSERT_TRUE(ready) << ready.error();
    const std::uint64_t id = cluster.tool().command(import);
    std::size_t largest = 0;
    cluster.world().on_send = [&](NodeId from, NodeId to, Frame frame) {
        if (from.role == Role::ledger && to.role == Role::keeper)
            largest = std::max(largest, frame.body.size());
        return true;
    };
    ASSERT_TRUE(cluster.world().run_until([&] { return cluster.tool().finished(id); }, 3s));
    ASSERT_GT(cluster.tool().shard(0).value_or(ShardView{}).extent.instruments, 25'000U);
    const bool is_one_entry = largest >= import.instruments.size() * sizeof(Contract);
    support::known_issue("large-import-unseats-leaders", is_one_entry,
                         {.right = false, .wrong = true});
}

}  // namespace
}  // namespace headroom::sim
