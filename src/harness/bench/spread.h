// Which machine runs which node. Every machine works out the same answer.
#pragma once

#include "bench/hosts.h"
#include "config/cluster_file.h"

namespace headroom::bench {

struct Machine {
    std::string address;
    std::uint32_t cores = 1;
};

// For a gateway or a feed. The gateways have the last machines to themselves, and are dealt to them
// in turn. The feeds have the first.
std::uint32_t host_of_player(const HostOptions& options, std::uint32_t gateways, NodeId player);

// Afterwards `file.host` is this machine's address. Zero `risk_cores` lets the plan choose.
void place_on_hosts(config::ClusterFile& file, const HostOptions& options,
                    std::span<const Machine> machines, std::uint32_t risk_cores);

// This driver starts it, and applies its faults.
bool is_here(const config::ClusterFile& file, const std::string& node);

}  // namespace headroom::bench
