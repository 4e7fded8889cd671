# A new leader missed what a move had done to a deaf gateway's orders

**Found by** the simulator, as `stale_approval`.

**How it showed.** A gateway lost the relays but not the ledgers, prices rose, and the leader was replaced. Its resting offers came to need more than the account's
limit, and other gateways went on approving.

**Cause.** A leader counts a blind gateway's orders from the range of prices since it last marked them. A successor used the last leader's range only for gateways that
had not reported. This one had, at prices from before the move, so it was counted from prices after it.

**Fix.** The inherited range stands for every gateway until it has reported at prices that this leader has seen.

**Test.** `DeafGateway.ASuccessorAllowsForTheMoveThatItsReportsLack`.

**Cost.** A gateway that is over `price_grace` behind the feed at a takeover counts with the wider range until it catches up.
