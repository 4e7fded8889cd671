# A dividend that was taken back left its price in the feed

**Found by** an outside test.

**How it showed.** Corrected files had no dividend, but a source that gave only changes stayed at the lower price until the stock traded.

**Cause.** The feed looked at the source's price again only while the contract had a superseded one.

**Fix.** It also does if the stated price is now nearer to the source's than to the one in its place.

**Test.** `Night.ADividendThatIsTakenBackGivesASilentSourceItsPriceAgain`.

**Cost.** None.
