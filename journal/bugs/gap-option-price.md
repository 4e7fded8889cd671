# A volatility came late, and then stopped its holders

**Found by** an outside test.

**How it showed.** An option's price quadrupled, and orders beyond the room passed for 9.4 s. Yet a change of volatility from 30% to 32% refused most
orders of rich holders.

**Cause.** The feed sent volatilities as revisions of contracts, at most every 10 s. Each revision stopped the holders until their next run.

**Fix.** [A volatility is its option's tick](../volatilities-and-bad-prints.md#volatilities). The room takes in its change at once, with no run.

**Test.** `Jump.AVolatilityCostsEachHolderWhatItCostsInMoneyAtOnce`, `OwnParts.AVolatilityOutlastsAFailoverAndItsFeedWithNoRevision`,
`UnbookedFill.ANewLeaderAllowsForAVolatilityThatRoseBeforeItsTime`.

**Cost.** A feed must publish all its volatilities at each start. Speed on a real surface was not measured.
