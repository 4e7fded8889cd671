# A dead gateway's free budget starved the live ones

**Found by** an outside test.

**How it showed.** With an exchange down and a gateway restarted, small orders of accounts with plenty of room got
`budget_elsewhere` until the exchange was back.

**Cause.** Only a part of a large room is leased. The dead incarnation's budget still counted as free, and filled that part.

**Fix.** It counts as used once its gateway has been sealed and silent for a while.

**Test.** `AbsentExchange.ADeadGatewaysFreeBudgetStarvesNoLiveOne`.

**Cost.** `headroom account` counts it in the most that the exposure may be.
