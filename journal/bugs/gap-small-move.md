# `price_threshold` let pass much of a rate future's margin

**Found by** an outside test.

**How it showed.** With a scan range of 0.5%, a fall of 0.2% shrank no budget, though it is 40% of that range.

**Cause.** The threshold was one fraction of the price for every instrument. Relays kept small moves back as well.

**Fix.** `threshold_for` shrinks it in step with a scan range under 12%. Relays pass on every change.

**Test.** `Prices.AnyMoveGoesAtOnceAndTheNextWithinATick` for the relays. `Rule.TheThresholdShrinksWithTheScanRangeExceptInOlderHistories` holds the
audit to the same threshold, and the audit judges the ledger in the simulator.

**Cost.** More ticks travel; see [price traffic](../price-traffic.md). The threshold's own cost was not measured.
