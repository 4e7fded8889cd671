#include "cluster/probes.h"

#include "runtime/ping.h"

namespace headroom::cluster {
namespace {

constexpr Duration look_timeout = 500ms;

}  // namespace

Result<runtime::Client> connect(const config::ClusterFile& file) {
    return config::loop_options(file, {Role::tool}).and_then(runtime::Client::open);
}

Result<runtime::Reply<ShardView>> ask_shard(runtime::Client& client,
                                            const config::ClusterFile& file,
                                            const ShardQuery& query, Duration timeout) {
    auto reply =
        client.ask<ShardView>(file.replicas(query.shard), query, timeout,
                              [&](const ShardView& view) { return view.shard == query.shard; });
    if (!reply) return failure("shard {} has no leader", query.shard);
    return std::move(*reply);
}

Result<> check_answering(runtime::Client& client, const std::vector<NodeId>& nodes) {
    const auto pongs = client.ask_each<runtime::Pong>(nodes, runtime::Ping{}, look_timeout);
    for (const NodeId node : nodes) {
        if (!pongs.contains(node)) return failure("{} does not answer", node_name(node));
    }
    return {};
}

Result<> check_opened(runtime::Client& client, const config::ClusterFile& file) {
    for (std::uint32_t shard = 0; shard < file.settings.topology.shards; ++shard) {
        const auto reply = ask_shard(client, file, {shard}, look_timeout);
        if (!reply) return tl::unexpected(reply.error());
        if (!reply->message.opened) return failure("shard {} has opening runs left to do", shard);
    }
    return {};
}

Result<> check_ready(runtime::Client& client, const std::vector<NodeId>& gateways) {
    auto views = client.ask_each<GatewayView>(gateways, GatewayQuery{}, look_timeout);
    for (const NodeId gateway : gateways) {
        if (!views[gateway].ready) return failure("{} is not ready", node_name(gateway));
    }
    return {};
}

}  // namespace headroom::cluster
