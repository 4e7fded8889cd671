// The gateway's own guard: what prices have cost an account since its shard last looked.
//
// The shard's allowance takes that loss first. The rest must stay free in this gateway's budget.
// All gateways keep all of it free, since none knows what the others have left.
#pragma once

#include "gateway/board.h"

namespace headroom::gateway {

// True if `spare`, which an order leaves free here, is enough for that. If the terms are no longer
// `terms` in what they stop, or change meanwhile, it is not.
[[nodiscard]] bool bears_moves(const Board& board, AccountId account, Terms terms, Instant now,
                               double spare);

}  // namespace headroom::gateway
