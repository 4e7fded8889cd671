// When a shard may take part in a move. Each failure says why not, in words for an operator.
#pragma once

#include "ledger/leases/sessions.h"
#include "protocol/moves.h"

namespace headroom::ledger {

CommonGround ground_of(const Books& books);

Result<> check_arrival(Instant now, const Office& office, const Sessions& sessions,
                       const MoveRequest& request);
Result<> check_release(Instant now, const Office& office, const Sessions& sessions,
                       const MoveProgress& wanted);

}  // namespace headroom::ledger
