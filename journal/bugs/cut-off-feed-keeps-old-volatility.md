# A feed that could not reach shard 0 outranked an operator, and then its own source

**Found by** a review of [an earlier fix](stated-volatility-races-the-feed.md).

**How it showed.** After `risk-terms`, orders were charged at the feed's older volatility. Once the feed was back, the stated one replaced any that it had published meanwhile.

**Cause.** The feed heard of new contracts only from shard 0, and a volatility had no age.

**Fix.** Ledgers teach the feed each edition through the relays anyway. A feed with volatilities that lacks that edition, and has not heard shard 0 for a second, vouches for no price. Each volatility keeps the edition that had been heard of when it came, and only a later one replaces it.

**Test.** `Vouching.CutOffFromShardZeroItStopsOnceThereAreNewContracts`, `Published.AVolatilityThatIsNewerThanAnOperatorsStands`.

**Cost.** With one feed, orders are refused until it reaches shard 0. A feed that is cut off from the relays too can't tell which came first, so there the operator's figure wins.
