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

// A ledger applies an entry in one turn, and 25,000 instruments take it over 40 ms.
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
