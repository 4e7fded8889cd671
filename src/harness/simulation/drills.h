// What the audit can't see, or random traders seldom reach. It is tried on a cluster whose faults
// are over and whose orders have ended. The right answers come from the model.
#pragma once

#include "simulation/traders.h"

namespace headroom::sim {

// However little room an account has, a patient order can use most of it on any gateway, and can
// sell a holding.
Result<> require_room_to_be_usable(Cluster& cluster, const Traders& traders, Random& random);

// Cuts one gateway off from the ledgers, and moves prices against an account. Long before a run or
// the lease's end, no gateway may let it dig deeper. The audit allows a whole lease for that.
Result<> require_prices_to_be_guarded(Cluster& cluster, const Traders& traders, Random& random);

// Takes all of an account's room while something that holds a part of it is out of the ledger's
// sight. Whatever was counted twice is then spent twice, which the audit finds.
Result<> rush_at_the_limit(Cluster& cluster, const Traders& traders, Random& random);

// The same while the account's leader changes, once or twice, and has left something unsaved.
Result<> rush_through_a_takeover(Cluster& cluster, const Traders& traders, Random& random);
// The same while the account moves, with a borrower that the receiver hears late, or not at all.
Result<> rush_through_a_move(Cluster& cluster, const Traders& traders, Random& random);

// A gateway borrows much of an account's room, and is away when the leader changes.
// `reopens_late` says that a successor leaves most accounts waiting for a good while.
Result<> rush_without_a_borrower(Cluster& cluster, const Traders& traders, Random& random,
                                 bool reopens_late);

}  // namespace headroom::sim
