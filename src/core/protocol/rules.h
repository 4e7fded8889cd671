// What a shard tells gateways of its operators' commands.
#pragma once

#include <vector>

#include "protocol/reference.h"
#include "protocol/settings.h"

namespace headroom {

struct Rules {
    Controls controls;
    std::uint8_t gateway_killed = 0;
    std::vector<InstrumentId> restricted;
    // Those that the session has not carried yet. They end at the last that the shard knows.
    Additions additions;
    Edition edition;  // The shard's, with the contracts that the gateway lacks of it.
};

}  // namespace headroom
