// What the exchanges say of the cancels that a command has ordered. A shard can't tell.
#pragma once

#include "operate/session.h"

namespace headroom::operate {

// After a short wait, an exchange where the kill's orders may still be open. Empty if there is
// none.
std::string who_has_not_cancelled(Session& session, const Command& kill);

// An adapter that has refused its books, if this machine has its folder. No cancel reaches its
// orders.
std::optional<NodeId> adapter_without_books(const config::ClusterFile& file);

// An operator has stopped every exchange node on this machine, and their folders are there. So
// nobody could confirm a cancel, and each takes them as it starts.
bool are_exchanges_stopped(const config::ClusterFile& file);

// A kill's cancels are repeated only until its revive.
Result<> wait_for_killed_orders(Session& session, const Command& revive, Duration timeout);

// The cancels of a close are repeated only until the next day opens.
Result<> wait_for_day_orders(Session& session, Duration timeout);

}  // namespace headroom::operate
