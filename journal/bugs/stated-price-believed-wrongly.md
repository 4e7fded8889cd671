# A stated price was believed too late, or too long

**Found by** outside tests of [an earlier fix](print-makes-room.md).

**How it showed** After a split and a restart, the new price was in doubt for a minute, and holders could not sell. After a load, a bad print near the
statement's price made room at any later time. After a load and a restart, yesterday's belief outranked a price on which the statement and the feed
agreed.

**Cause** A leader believed a stated price whenever the market first came near it, but only if it had itself seen it stated.

**Fix** A stated figure is believed only if the market is near it within 2 s of fresh prices, and a load ends a noted belief that is far from its own.
A split's price is believed when it ends the stock's wait, which the books keep, and at a gateway when that restriction ends.

**Test** `RevisedJump.ASplitsPriceIsBelievedAfterARestart`, `RevisedJump.AStatedPriceThatTheMarketHadLeftIsDoubtedLater`, `PriceStatedAtNight`.

**Cost** None.
