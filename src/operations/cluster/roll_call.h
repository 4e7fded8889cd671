// Which nodes answer, and whether each does its part. `status`, `restart` and the console all go by
// this.
#pragma once

#include "archive/archiver.h"
#include "cluster/links.h"
#include "cluster/probes.h"
#include "journal/keeper_view.h"
#include "runtime/adapter_view.h"

namespace headroom::cluster {

struct RollCall {
    std::map<NodeId, runtime::Pong> pongs;  // Each from the process of that name.
    // These are of the nodes that have answered.
    Links links;
    std::map<NodeId, GatewayView> gateways;
    Instant gateways_asked_at;
    std::map<NodeId, journal::KeeperView> keepers;
    std::map<NodeId, archive::ArchiveView> archivers;
    // By the adapter or standby that answers as its exchange. Empty if it has no books.
    std::map<NodeId, std::optional<runtime::AdapterView>> adapters;

    static RollCall take(runtime::Client& client, const config::ClusterFile& file,
                         const std::vector<NodeId>& nodes, Duration patience);

    // "up" only if it does its part, and "down" if it is silent.
    [[nodiscard]] std::string_view state_of(NodeId node) const;
    // Empty, or clauses with their commas.
    [[nodiscard]] std::string describe(NodeId node) const;
    // It is in a state that a node which has just started leaves by itself.
    [[nodiscard]] bool is_catching_up(NodeId node) const;
};

// Of a node that has answered. `keeper` is null for any other role.
std::string_view state_of(const runtime::Pong& pong, const journal::KeeperView* keeper,
                          bool is_ready);

}  // namespace headroom::cluster
