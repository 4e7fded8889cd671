#include "simulation/archiving.h"

namespace headroom::sim {
namespace {

enum class Trouble : std::uint8_t { none, power_loss, pause, full_disk, wipe };

void begin(Cluster& cluster, NodeId node, Trouble trouble) {
    World& world = cluster.world();
    world.narrate("FAULT {} of kind {}", node_name(node), raw(trouble));
    if (trouble == Trouble::pause) world.pause(node);
    if (trouble == Trouble::full_disk) cluster.disk(node).set_full(true);
    if (trouble != Trouble::power_loss && trouble != Trouble::wipe) return;
    world.kill(node);
    cluster.disk(node).power_loss();
    if (trouble == Trouble::wipe) cluster.disk(node).wipe();
}

void end(Cluster& cluster, NodeId node, Trouble trouble) {
    if (trouble == Trouble::pause) cluster.world().resume(node);
    if (trouble == Trouble::full_disk) cluster.disk(node).set_full(false);
    if (trouble == Trouble::power_loss || trouble == Trouble::wipe) cluster.world().start(node);
}

}  // namespace

void harass_archivers(Cluster& cluster, Random& random, Duration length) {
    for (std::uint32_t index = 0; index < cluster.settings().archivers; ++index) {
        const NodeId node{Role::archiver, index};
        for (Duration at = random.between(0s, length); at < length;) {
            const auto trouble = static_cast<Trouble>(random.below(index == 0 ? 4 : 5));
            const Duration until = std::min(length, at + random.spread(10ms, 2s));
            cluster.world().after(at, [&cluster, node, trouble] { begin(cluster, node, trouble); });
            cluster.world().after(until,
                                  [&cluster, node, trouble] { end(cluster, node, trouble); });
            at = until + random.between(1ms, length);
        }
    }
}

}  // namespace headroom::sim
