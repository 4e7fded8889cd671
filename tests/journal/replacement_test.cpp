// Keepers are replaced in turn, each at the instant that the last has said that it is whole.
#include "journal/messages.h"
#include "journal/site.h"

namespace headroom::journal {
namespace {

void replace_keepers(std::uint64_t seed) {
    Site site(seed, {.gateways = 2, .shards = 1});
    sim::World& world = site.world;
    const auto below = [&](std::uint64_t bound) { return world.host({}).random() % bound; };
    world.run_for(1s);
    if (below(2) == 0) site.restart(gateway(0));
    site.load.running = below(2) == 0;
    world.set_network({.delay_max = below(2) == 0 ? 500us : 8ms});
    for (std::uint32_t turn = 0; turn < 6; ++turn) {
        const NodeId node = keeper(turn % 3);
        site.crash(node);
        site.disk(node).wipe();
        site.disk(node).set_latency(below(2) == 0 ? 200us : 30ms);
        site.clear_log();
        world.start(node);
        ASSERT_TRUE(world.run_until([&] { return site.logged("Every copy is whole"); }, 20s));
        site.disk(node).set_latency(200us);
        if (below(2) != 0) continue;
        // Only what is on its disk counts. Its own word is awaited while it can copy nothing more.
        world.on_send = [&](NodeId from, NodeId, Frame frame) {
            if (from != node || frame.type != Fetch::type) return true;
            return wire::decode<Fetch>(frame.body).value_or(Fetch{}).last == index_max ||
                   site.load.running;
        };
        site.clear_log();
        site.restart(node);
        EXPECT_TRUE(world.run_until([&] { return site.logged("Every copy is whole"); }, 20s));
        world.on_send = nullptr;
    }
    site.load.running = false;
    for (const auto& [journal, entries] : site.witness.entries())
        EXPECT_TRUE(site.reads_back(journal)) << raw(journal);
}

TEST(Replacement, AKeeperThatSaysItIsWholeMakesAnyOtherDiskNeedless) {
    for_each_seed(20, replace_keepers);
}

}  // namespace
}  // namespace headroom::journal
