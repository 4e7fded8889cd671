# An adopted bid below zero paid for other bids

**Found by** an outside test, on real processes.

**How it showed.** A cash account of 100,000 bid for a future at 10 and at -10. After its gateway's restart it could bid 100,000 more.

**Cause.** The books keep only the sum of adopted orders' prices, with the highest and the lowest.

**Fix.** Buying power takes them to be at those two ends.

**Test.** `Client.AnAdoptedBidBelowZeroPaysForNoOther`.

**Cost.** Adopted bids on both sides of zero may hold more than they cost.
