# An operator could not put a contract's own volatility back

**Found by** an outside test.

**How it showed.** The feed had given 0.44 for an option that was listed at 0.30. `risk-terms` with 0.3 said "no differences", and an equity of 100,000
stayed at 127,616. So it was after a load.

**Cause.** The feed gives way when a contract's volatility changes, and this one didn't.

**Fix.** If the feed has another, `risk-terms` changes it in its last binary digit, and so does a load for an option that is held. A flag would need a
place in every stored edition.

**Test.** `Days.NewVolatilitiesAndRangesReachChargesAndLimits`, `Night.AHeldOptionsStatedVolatilityDisplacesTheFeedsThoughItIsTheContracts`.

**Cost.** The differences and a snapshot may show 0.29999999999999993.
