// What `accept-loss` asks an exchange, to learn whether the shards lack anything that it knows.
#pragma once

#include <vector>

#include "protocol/exchange.h"
#include "protocol/reference.h"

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

// An adapter's books have names for ids, which it learns only once.
struct KnownNamesQuery {
    static constexpr MessageType type = 456;
    std::uint32_t unused = 0;
};
struct KnownNames {
    static constexpr MessageType type = 459;
    Extent extent;
    std::uint32_t edition = 0;

    [[nodiscard]] bool go_beyond(const KnownNames& other) const {
        return extent.instruments > other.extent.instruments || extent.turns > other.extent.turns ||
               extent.accounts > other.extent.accounts || edition > other.edition;
    }
};

}  // namespace headroom
