// What a shard tells gateways of its operators' commands.
#pragma once

#include <vector>

#include "protocol/reference.h"
#include "protocol/settings.h"

namespace headroom {

// What operators have set, in full.
struct Rules {
    Controls controls;
    std::uint8_t gateway_killed = 0;
    std::vector<InstrumentId> restricted;
    std::vector<Instrument> added_instruments;  // Those beyond the files, in order.
    std::vector<Account> added_accounts;
};

}  // namespace headroom
