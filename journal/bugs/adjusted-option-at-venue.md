# An adjusted option reached the venue as the standard contract

**Found by** an outside test.

**How it showed.** After a 1:10 split, a call on 10 shares was sent under the plain root. A venue reads that as a call on 100, which is far more than
was charged.

**Cause.** A split changed only an option's strike and multiplier. Options had no root or deliverable of their own.

**Fix.** [An adjusted option](../../docs/changing-data.md#splits) gets its own root, such as ACME1, which the venue sees. After a reverse split it keeps
its strike and multiplier, and delivers fewer shares.

**Test.** `Night.AnAdjustedOptionKeepsItsRootAndDeliverable`, `Days.ASplitLeavesLimitsAsTheyWereAndWaitsForTheFeed`.

**Cost.** Stored contracts [keep their layout](../false-money-at-night.md#formats). Options that an earlier release adjusted need a load with a `root`
column.
