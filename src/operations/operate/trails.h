// Reads what the shards' journals have of one incarnation's orders in one account, wherever that
// account was. See lookup/trail.h.
#pragma once

#include "lookup/trail.h"
#include "operate/journals.h"

namespace headroom::operate {

// It reads nothing for an account that has never moved.
Result<lookup::Trail> find_trail(Session& session, Incarnation life, AccountId account);
Result<> read_trail(Session& session, const lookup::Trail& trail,
                    const std::function<Result<>(Bytes)>& visit, journal::Sieve sieve);
// The one that had, or will have, the exchanges' lists of those orders.
Result<std::uint32_t> shard_at_seal(Session& session, Incarnation life, AccountId account);
// What one shard's journal says of moves in and before that life.
Result<lookup::Custody> read_custody(Session& session, Incarnation life,
                                     const lookup::Trail& trail);

}  // namespace headroom::operate
