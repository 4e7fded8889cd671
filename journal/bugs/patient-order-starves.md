# A patient order that fitted waited in vain

**Found by** a review.

**How it showed.** An order waited out its patience although its account had room for it.

**Cause.** Budget was held for a refused order for eight round trips, which is seconds after a stall. Under a position limit, the right to trade and
the budget went round the rivals apart, and could miss each other. See [the cases](../pulling-budget.md#three-patient-orders-that-starved).

**Fix.** An order that waits cuts a rival's hold to 200 ms. Budget goes first to the holder of the right.

**Test.** `Wanting.ALongHoldFromAStallGivesWayToAnOrderThatWaits`, `Split.OfRivalsUnderAPositionLimitTheOneWithTheRightGetsTheBudget`.

**Cost.** A rival that retries later than that may find the budget gone. Speed was not measured.
