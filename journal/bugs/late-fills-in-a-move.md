# A move did not count against fills that were late or overtaken

**Found by** the simulator, and a review of the code after it.

**How it showed.** An exchange's fills were stalled, prices fell, and the shard changed its leader. The audit found a `stale_approval`.

**Cause.** A new leader counted the rise from its own first prices. A fill was late only if its exchange was silent, and later fills could make up for
it in the books' sums. What its order had lost while it rested was forgotten.

**Fix.** [Each report that is ahead of the books is queued](../fills-on-their-way.md) until the drop copy's gaps have closed. The books keep the range of
prices and a running total of the rise, from which a new leader starts.

**Test.** `UnbookedFill.ANewLeaderAllowsForTheFallBeforeItsTime`, `UnbookedFill.IsAllowedForThoughItsExchangeIsHeard`,
`UnbookedFill.ANewLeaderKnowsWhatItHadLostWhileItsOrderRested`, `OvertakenFill.IsStillAllowedForInAFall`.

**Cost.** One more look at the account for each such report, and a new record for fills that had risen. Neither was measured.
