// The edition that an exchange had when it last found that a shard had gone back. Books of an
// earlier one have lost a split or a load, so its fills may be in other shares than theirs.
//
// A batch that says of no events that they are gone has it in place of their count of fills.
#pragma once

#include <optional>

#include "protocol/exchange.h"

namespace headroom {

inline void put_edition_at_loss(DropBatch& batch, std::uint32_t edition) {
    if (batch.gone.position == 0) batch.gone.fills = edition;
}

inline std::optional<std::uint32_t> edition_at_loss_in(const DropBatch& batch) {
    if (batch.gone.position != 0) return std::nullopt;
    return static_cast<std::uint32_t>(batch.gone.fills);
}

}  // namespace headroom
