# A real fall overnight cancelled the holders' stops

**Found by** an outside test.

**How it showed.** The clearer's file had the close of 100 and the same shares as the books, and the feed had 75. The holders lost their stops and
could not sell.

**Cause.** A load took any stock that was stated over 20% from the feed's price to have split.

**Fix.** A load [tells a split by the holders' shares](../false-money-at-night.md#the-choice), which must have changed in step with the price.

**Test.** `Night.TradesFeesAndAFallNeedNoConfirming`, `Night.AStatementsSplitMakesTheStockWaitUnlessTheFeedHasItAlready`.

**Cost.** Speed was not measured.
