#include "simulation/changes.h"

namespace headroom::sim {

void schedule_correction(Cluster& cluster, Duration at) {
    cluster.world().after(at, [&cluster] {
        const Extent extent = cluster.firm().extent();
        const Revision revision{
            .extent = extent,
            .adjustments = {{AccountId{extent.accounts - 1}}, {AccountId{extent.accounts - 2}}}};
        cluster.tool().command({.kind = CommandKind::revise, .revision = {revision}});
    });
}

Result<> retire_exchange(Cluster& cluster, Traders& traders, Random& random) {
    using Fault = Cluster::Fault;
    World& world = cluster.world();
    const Topology& topology = cluster.settings().topology;
    for (std::uint32_t gateway = 0; gateway < topology.gateways; ++gateway) {
        Order order = traders.plain_order({}, InstrumentId{1}, Side::buy, 1);
        order.venue = venue_at(1);
        cluster.gateway(gateway).send(order);
    }
    world.run_for(random.spread(1ms, 50ms));
    cluster.apply(Fault::pause, {Role::exchange, 1});
    world.after(random.between(0s, 3s), [&cluster] {
        cluster.apply(Fault::kill, {Role::gateway, 0});
        cluster.apply(Fault::start, {Role::gateway, 0});
    });
    world.run_for(2s);
    cluster.tool().command({.kind = CommandKind::retire_exchange, .target = 1});
    const auto is_free = [&](std::uint32_t shard) {
        const auto view = cluster.tool().shard(shard);
        return view && std::ranges::all_of(view->holders, [](const HolderRow& each) {
                   return each.state == HolderState::leased || each.state == HolderState::adopted;
               });
    };
    const auto is_empty = [&](std::uint32_t gateway) {
        const auto view = cluster.tool().gateway(gateway);
        return view && view->ready != 0 && view->open_orders == 0;
    };
    for (int tries = 0; tries < 10; ++tries) {
        world.run_for(1500ms);
        const auto accounts = cluster.tool().accounts(1);
        if (is_free(0) && is_free(topology.shards - 1) && is_empty(0) && is_empty(1) && accounts &&
            accounts->front().adopted.empty()) {
            return {};
        }
    }
    return failure("no progress: something is still held for a retired exchange");
}

}  // namespace headroom::sim
