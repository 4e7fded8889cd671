# An account imported on a later day was valued at the founding prices

**Found by** two outside tests. The first had passed by luck: its rise was so large that it was held in doubt.

**How it showed.** A stock was founded at 100 and had closed at 119. An account with 1,000 shares, imported with equity of 20,000, had 39,000.
After a fall it would have been in a false deficit.

**Cause.** Its cash was its equity less its holdings at the contracts' prices, which only a load or a split renews.

**Fix.** The command restates the equity for the last close before it is journalled, so old journals mean what they did, and all shards agree. Options are
valued at the feed's volatility. The opening run is at the close too. A close that may be a split's is refused.

**Test.** `Closes.AnImportOnALaterDayHasItsEquityAtTheLastClose`, `Closes.AHolderIsNotImportedAtACloseThatMayBeASplits`.

**Cost.** An import asks shard 0 twice more. No format changed.
