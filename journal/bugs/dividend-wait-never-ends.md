# A holder waited without end on an ex-date

**Found by** an outside test.

**How it showed.** While the ledgers restarted, a stock traded away from its old close and back. A holder that needed a run was then refused, even to sell.

**Cause.** The ledger took a price at the old close to mean that the feed had not heard of the load, unless it had seen a trade itself.

**Fix.** It also notes when the feed has given the stated price, which shows that it has heard.

**Test.** `RevisedJump.NoHolderWaitsForAFeedThatHasHeardOfTheDividend`.

**Cost.** One figure in the journal for each dividend. A ledger that saw neither that price nor the trade still waits until the stock moves.
