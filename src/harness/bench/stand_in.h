// The client's side of a gateway's outages.
#pragma once

#include "bench/player.h"

namespace headroom::bench {

// Records an answer for each order that an outage explains and that has none in `history_folder`:
// gateway_down if it was never sent, and stale_connection (outcome unknown) if its check had begun
// when the process was killed. Any other gap is left for the audit to find.
Result<> answer_for_outages(const Board& board, std::uint32_t gateway, Orders orders,
                            const Path& history_folder);

}  // namespace headroom::bench
