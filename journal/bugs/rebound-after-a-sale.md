# A holder that sold at the bottom is stopped by the rebound

**Found by** an outside test.

**How it shows.** A stock prints 50 for 100. Its holder is run there, and sells all. The price comes back. With no position and 10,000 in cash, the account shows a room of
-46,000 until its next run, and may be flagged as in deficit. No order was cancelled.

**Cause,** by reading. The sale is a fill since the run, whose loss by prices counts at once. What the run's shares gain by the same move waits for a run.

**Tried.** Nothing was built. Netting the two changes the rule that an order must fit the last run's room, which the audit and `spec/scenarios.pml` rest on.


**Half closed** by [the one rule for doubt](../one-rule-for-doubt.md). No run is taken at a jump in doubt. After a believed fall, the rebound still refuses orders until the next run, as any gain waits for one. But what the closed lots seem to lose proves no deficit and no block: `BadPrint.AHolderThatSoldAtTheBottomTradesOnBeforeItsNextRun`.
