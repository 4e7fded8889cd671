# A holder waited without end on an ex-date

**Found by** an outside test.

**How it showed.** While the ledgers restarted, a stock traded away from its old close and back. A holder that needed a run was then refused, even to sell.

**Cause.** The ledger took a price at the old close to mean that the feed had not heard of the load, unless it had seen a trade itself.

**Fix.** It also notes when the feed has given the stated price, which shows that it has heard. That left the ledger that saw neither, as when the relays are paused from before the load until the stock
is back at its close: relays keep only the latest price. So the feed now tells the ledgers, twice a second, which superseded prices the market has left and come back to.
An edition in every price message would also do, but would change both hops of the busiest protocol for a rare case.

**Test.** `RevisedJump.NoHolderWaitsForAFeedThatHasHeardOfTheDividend`, `Quiet.TheFeedsWordEndsAWaitForTicksThatTheLedgerMissed`.

**Cost.** One figure in the journal for each dividend.
