#include "protocol/settings.h"
#include "support/known_issue.h"

namespace headroom {
namespace {

// At peak load, a node that already leads a shard needs over 500 ms to take another.
TEST(KnownIssues, EachShardHasAStandbyThatLeadsNoOther) {
    const Topology topology;
    int busy_standbys = 0;
    for (std::uint32_t shard = 0; shard < topology.shards; ++shard) {
        for (std::uint32_t other = 0; other < topology.shards; ++other)
            busy_standbys += topology.ledger_of(shard, 1) == topology.ledger_of(other, 0) ? 1 : 0;
    }
    support::known_issue("slow-failover-with-three-ledgers", busy_standbys,
                         {.right = 0, .wrong = 3});
}

}  // namespace
}  // namespace headroom
