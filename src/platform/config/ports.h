// Each role's ports are at fixed offsets from the base port, so adding a node moves no other.
#pragma once

#include "config/cluster_file.h"

namespace headroom::config {

struct PortRange {
    std::uint32_t first = 0;
    std::uint32_t nodes_max = 0;
    std::uint32_t per_node = 1;

    [[nodiscard]] constexpr std::uint32_t offset(std::uint32_t index) const {
        return first + index * per_node;
    }
};

// Offset 0 is held by whoever has just picked the base port.
inline constexpr PortRange etcd_ports{4, 5, 2};       // For clients, and for peers.
inline constexpr PortRange etcd_hatch_ports{282, 5};  // They are also those of late risk workers.

// Where gateways reach a member with their own keys.
runtime::Address etcd_hatch_address(const ClusterFile& file, std::uint32_t member);

constexpr PortRange ports_of(Role role) {
    switch (role) {
        case Role::console:
            return {1, 1, 2};  // For nodes, and HTTP.
        case Role::feed:
            return {3, 2, 284};  // The second shares its port with the last risk worker.
        case Role::archiver:
            return {14, archivers_max};
        case Role::prices:
            return {16, 16};
        case Role::ledger:
            return {32, 32};
        case Role::exchange:
            return {64, exchanges_max};
        case Role::standby:
            return {80, 8,
                    2};  // As itself, and as its exchange. Exchanges from 16 on have these too.
        case Role::keeper:
            return {96, 64};
        case Role::risk:
            return {160, 128};
        case Role::gateway:
            return {288, gateways_max, 3};  // For tools, binary clients, and FIX.
        case Role::tool:
            break;
    }
    return {};
}

}  // namespace headroom::config
