# A gateway blocked by advice that an earlier incarnation had been given

**Found by** seed 33014375, one in 20,000.

**How it showed.** An account in deficit sold a third of a holding, which made the deficit smaller. The order was blocked with `no_headroom`.

**Cause.** Fifteen seconds earlier the ledger had told that gateway how little room one scenario had. The gateway was then cut off, and began a new incarnation in the same process.
The figure stayed on the board. The ledger had forgotten the old seat, and the new life passes over a budget with no such figure, as it has no tally for the account. The probes' figures stayed too, until the first budget.

The first guess was the drill's own arithmetic, as the account was in deficit. Printing what the block rested on showed probes with no advice at all.

**Fix.** An incarnation takes its advice off the board as it ends.

**Test.** `SecondTry.AdviceEndsWithTheLifeThatWasGivenIt`.

**Cost.** Four stores for each account, once in a life.
