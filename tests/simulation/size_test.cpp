// Firms whose records come near the limits of the formats.
#include "scenario.h"

namespace headroom::sim {
namespace {

TEST(Size, OpeningRunsOfLargePortfoliosAreSpreadOverJournalEntries) {
    Blueprint blueprint{.firm = make_instruments(), .keeper_sizes = {}, .replica_sizes = {}};
    blueprint.settings.topology.shards = 1;
    std::vector<Position> positions;
    while (positions.size() < 5000) {
        const Instrument stock{fmt::format("S{}", positions.size()), "metals",
                               blueprint.firm.contract(alfa)};
        positions.push_back({blueprint.firm.add(stock).value(), 0, 10});
    }
    for (int number = 0; number < 32; ++number) {
        ASSERT_TRUE(blueprint.firm.add(Account{.name = fmt::format("A{}", number),
                                               .desk = "D",
                                               .equity = money_below(1e7),
                                               .positions = positions}));
    }
    Cluster cluster(1, blueprint);
    const Result<> ready = cluster.wait_until_ready();
    EXPECT_TRUE(ready) << ready.error();
}

}  // namespace
}  // namespace headroom::sim
