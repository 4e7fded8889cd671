# After a restart of the feed at the same prices, sound accounts were stopped again and again

**Found by** an outside test.

**How it showed.** On some mornings, accounts with ample room showed `stopped` until a price changed, while their orders were mostly approved.

**Cause.** A gateway is a blind spot while its place in the feed does not cover the last move that the ledger saw. No place in a new life of the feed covers one
in the old, and the ledger noted a place only when a price changed. So every gateway stayed blind. If the ledger had been deaf for a moment, the spot was wide
enough to count each budget twice: a review stopped the account, the budget came back, the stop ended, and it was granted again.

**Fix.** The ledger also notes the first place of each new life. A gateway that has not reached it within `price_grace` is blind, as after a move.

**Test.** `StalePrices.AFeedThatRestartsAtTheSamePricesLeavesNoAccountStopped` in `tests/simulation`.

**Cost.** None measured. No format changes.
