// The prices that a leader notes for its successor must fit the journal, however many there are.
#include "scenario.h"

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

}  // namespace
}  // namespace headroom::sim
