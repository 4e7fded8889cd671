# A correction was judged at the contract's volatility

**Found by** an outside test.

**How it showed.** The feed quoted a call at 8.70, and its contract's volatility gave 5.94. A `correct` at 5.94 raised an equity by 28% with no check,
and one at 8.70 was refused.

**Cause.** The books value options at the feed's volatility, and the checks of corrections, moves, exercises and delistings did not.

**Fix.** They all use `Market::value_of_lot`, which does.

**Test.** `Days.NewVolatilitiesAndRangesReachChargesAndLimits`.

**Cost.** None.
