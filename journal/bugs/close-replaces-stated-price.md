# The feed's old price replaced a split's or a write-down's as the close

**Found by** an outside test, and a review.

**How it showed** The feed stopped at 101, the day closed, and the stock was split 2:1. The feed came back with 101, and `open-day` failed: the stock had
"closed as if it had split". After `unrestrict`, options with halved strikes expired at 101. A stock that a load had written down to 0 likewise had
the feed's old price for its next close.

**Cause** Noting the closes took every price from the feed, also of a stock that was waiting for the feed to agree with an operator.

**Fix** Such a stock keeps its stated price.

**Test** `ClosingFigures.KeepAStatedPriceThatTheFeedHasYetToAgreeWith`.

**Cost** None.
