// What the exchanges say of the cancels that a command has ordered. A shard can't tell.
#pragma once

#include "operate/session.h"

namespace headroom::operate {

// Those that are silent, or whose venue has yet to confirm a cancel, after a short wait.
std::vector<NodeId> exchanges_with_cancels_waiting(Session& session);

// A kill's cancels are repeated only until its revive.
Result<> wait_for_killed_orders(Session& session, const Command& revive, Duration timeout);

// The cancels of a close are repeated only until the next day opens.
Result<> wait_for_day_orders(Session& session, Duration timeout);

}  // namespace headroom::operate
