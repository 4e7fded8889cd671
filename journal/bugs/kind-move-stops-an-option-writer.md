# A move in an option order's favour made it hold more

**Found by** an outside test, on real processes.

**How it showed.** Offers of far puts that could lose 9,300 counted as 14,622 after a rise of 5%, when they could lose 3,300. Their account was stopped.

**Cause.** An order holds at least its token. Whatever that had beyond the present charge was counted as a loss in every scenario.

**Fix.** By scenario, an option counts only what it needs now. Its amend is credited with no more, or the surplus would be spent twice.

**Test.** `DoubtedOrder.HoldsNoMoreAfterAMoveInItsFavour`.

**Cost.** Such an amend may take more from the budget, until the agent gives it back.
