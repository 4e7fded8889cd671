// What a tool must know of a shard's past before it gives a command. Only the leader answers.
#pragma once

#include "protocol/operator.h"

namespace headroom {

struct PastQuery {
    static constexpr MessageType type = 662;
    std::uint32_t shard = 0;
    std::uint64_t command_id = 0;
    std::vector<InstrumentId> ended;  // Ascending.

    friend bool operator==(const PastQuery&, const PastQuery&) = default;
};

struct PastView {
    static constexpr MessageType type = 663;
    PastQuery query;
    std::uint8_t has_command = 0;
    // By ended instrument, its underlying's price when it was settled, if the books still have
    // that.
    std::vector<UnderlyingPrice> final_prices;
};

// The `flag` of a correction that books a trade of this day, which then counts as a fill does.
inline constexpr std::uint8_t books_a_trade = 1;
// That of an exercise or a settlement. What it costs an account is a loss of this day.
inline constexpr std::uint8_t books_an_outcome = 2;

}  // namespace headroom
