# A market-wide fall blocked a hedged account for buying power

**Found by** an outside test, on real processes.

**How it showed.** After all names fell by 8%, a bid that fitted at the old prices and at the new was blocked.

**Cause.** Each name counted at its own worst end, for blocks and cancels as for grants.

**Fix.** Sudden steps are true or false together. Lots are granted by the worst such market, and orders are blocked or cancelled by the best.

**Test.** `Client.AFallOfTheWholeMarketTakesNoBuyingPowerFromAHedge`.

**Cost.** While any price is in doubt, buying power is worked out three times.
