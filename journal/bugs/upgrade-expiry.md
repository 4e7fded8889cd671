# After an upgrade on a closed day, options expired at the founding price

**Found by** an outside test.

**How it showed.** A stock had drifted from 100 to 200. Its calls at 150 lapsed, and it was stopped as if it had split.

**Cause.** The last release noted no closes, so the ledger compared the feed's first price with the founding one.

**Fix.** After the first day, books with no closes take the first price as it comes.

**Test.** `Closes.AStockThatHasDoubledSinceTheFoundingHasNotSplit`.

**Cost.** A split that nobody enters on that one night is not noticed.
