// How the simulated exchange, which values options, follows their contracts. All may be lost or
// repeated.
#pragma once

#include "protocol/node.h"
#include "protocol/reference.h"

namespace headroom {

// From shard 0's leader, once there has been a revision.
struct EditionMade {
    static constexpr MessageType type = 441;
    std::uint32_t number = 0;
};
struct EditionQuery {
    static constexpr MessageType type = 442;
    std::uint32_t known = 0;
};
// An exchange's books hold it as it came.
struct EditionAnswer {
    static constexpr MessageType type = 443;
    std::uint32_t known = 0;
    Edition edition;
};

}  // namespace headroom
