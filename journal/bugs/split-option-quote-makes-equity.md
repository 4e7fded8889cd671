# After a split, an option's quote was read against the stock's old price

**Found by** an outside test.

**How it showed.** Equity of 40,000 became 216,417.

**Cause.** The feed implied a volatility from the new strike and a price in the old shares.

**Fix.** Shard 0 tells the feed which stocks await a price in the new shares, and their options' quotes are refused until one has come. A split also
undoes a volatility that was implied the other way round, from the old strike and the new price.

**Test.** `Published.AnOptionsPriceIsNotReadAgainstAStocksFromBeforeItsSplit`,
`Published.ASplitUndoesOnlyVolatilitiesThatWereReadAtTheOldStrikeInNewShares`.

**Cost.** Such a quote gets `no_underlying_price`.
