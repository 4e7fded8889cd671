// What `accept-loss` asks an exchange, to learn whether the shards lack anything that it knows. A
// leader asks an added exchange too, for the logins that it has reclaimed without that one.
#pragma once

#include <vector>

#include "protocol/exchange.h"

namespace headroom {

struct ArrearsQuery {
    static constexpr MessageType type = 457;
    std::uint32_t shard = 0;
};
// A leader that is sent this ends those of the logins that its shard has forgotten.
struct Arrears {
    static constexpr MessageType type = 458;
    std::uint32_t shard = 0;
    std::uint8_t is_level = 0;        // See DropCopy::is_level().
    std::vector<Incarnation> logins;  // Open or with orders, and not closed by this shard.
};

}  // namespace headroom
