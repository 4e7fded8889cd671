# In a crash that doubles a volatility, holders can't sell their calls

**Open.** **Found by** an outside test of the fix that doubts a volatility in a crash.

**How it shows.** The whole market falls 25%, and a call's volatility goes from 0.3 to 0.7. For `gain_wait`, a holder with little else gets `budget_elsewhere` for its sale, even reduce-only. So does a covered writer's unmarked sale of its stock.

**Cause,** by reading. At the volatility that had lasted the calls are worthless, so `BelievedRoom::bound` takes their slack, while the sale is charged at the new one. Only an account in deficit has a way out for closes (`Room::fit_believed`).

**Tried.** Nothing was built. The doubt is kept, since without it a bad volatility in a crash makes room, and that overspends.

**Test.** `KnownIssuesPrints.AHolderSellsItsCallsInACrashThatRaisesTheirVolatility`.
