# A restart of the simulated feed undid a split's price

**Found by** a review of the manual's limits.

**How it showed.** After a 5:4 split and `move-prices 0.8`, a restarted feed gave 100 again. The holders had a quarter more shares at the old price.

**Cause.** The feed began at the founding files' prices, and kept its moves only in memory.

**Fix.** It saves the prices that moves by hand have given, in the data folder. Asking the ledger for them would have made the feed's start wait for the node that waits for the feed.

**Test.** `Prices.AMoveByHandOutlastsRestartsOfAFeedThatKeepsIt`.

**Cost.** A drill's crash no longer ends with a restart.
