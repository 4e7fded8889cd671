# One order in doubt held back all of a client's fills

**Found by** an outside test.

**How it showed.** An exchange that the client did not use was down, and its gateway died with an order in flight. It heard of no other order's fill.

**Cause.** `Client` followed no order of an incarnation while any was unsettled.

**Fix.** Only an order that is in doubt itself waits, or one whose amend is.

**Test.** `Binary.AnOrderInDoubtHoldsBackNoOthersFills`.

**Cost.** None.
