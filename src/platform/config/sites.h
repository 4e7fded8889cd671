// Which nodes would be lost together, and what that would stop.
#pragma once

#include <span>

#include "config/cluster_file.h"

namespace headroom::config {

// The node's own or, failing that, that of another node on its machine. It may be empty.
std::string site_of(const ClusterFile& file, const std::string& name);
// For Settings::keeper_sites.
std::array<std::uint8_t, keepers_max> number_keeper_sites(const ClusterFile& file);
// Ascending. A node with no site is near to all.
std::vector<NodeId> nodes_in_other_sites(const ClusterFile& file, NodeId self);
// A keeper or ledger, if any node has a site.
std::optional<std::string> first_without_site(const ClusterFile& file);

struct WeakPoint {
    std::string place;  // Such as "site east" or "host centre-a".
    std::vector<std::string> stops;
};
// Each site and host whose loss would stop more than its own gateways. `running` are the gateways'
// present incarnations.
std::vector<WeakPoint> weak_points(const ClusterFile& file, std::span<const Incarnation> running);

// For a new cluster with keepers in several sites, whose shards' journals could never be moved.
Result<> check_spread(const ClusterFile& file);

}  // namespace headroom::config
