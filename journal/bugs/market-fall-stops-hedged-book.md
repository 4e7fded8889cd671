# A fall of the whole market stopped a hedge of unlike ranges

**Found by** an outside test, on real processes.

**How it showed.** An account was long a stock with a range of 25%, and short one with 12%. All fell 5%, it traded one share, and it was stopped for the whole doubt.

**Cause.** Only the short leg had made a sudden step, so the market that was left had it at 100 and the long leg at 95.

**Fix.** While most prices of the market or of a sector are in doubt, what the others there have lately lost offsets the doubted gain. Doing so always would let any stray print hide a real loss.

**Test.** `SmallPrint.OfTheWholeMarketStopsNoHedgeOfUnlikeRanges` and `OfOneSectorStopsNoHedgeOfUnlikeRanges`.

**Cost.** None measured. A step that puts under half of a sector in doubt looks like stray prints, and can still stop such a book until it is confirmed.
