// How the simulated exchange, which values options, follows their contracts. All may be lost or
// repeated.
#pragma once

#include "protocol/node.h"
#include "protocol/reference.h"

namespace headroom {

// How much of the reference data a node has.
struct ContractsKnown {
    std::uint32_t edition = 0;
    Extent extent;

    [[nodiscard]] bool covers(const ContractsKnown& other) const {
        return edition >= other.edition && extent.listings() >= other.extent.listings();
    }
};

// From shard 0's leader, once there has been a revision or an option has been added.
struct EditionMade {
    static constexpr MessageType type = 441;
    ContractsKnown latest;
};
struct EditionQuery {
    static constexpr MessageType type = 442;
    ContractsKnown known;
};
// An exchange's books hold it as it came.
struct EditionAnswer {
    static constexpr MessageType type = 443;
    ContractsKnown known;
    ContractsKnown latest;
    std::vector<Revised> contracts;  // Those that are revised or new since `known`.
};

}  // namespace headroom
