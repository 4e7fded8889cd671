# A last fill freed the lots that an unanswered amend adds

**Found by** a review.

**How it showed.** An order for 10 filled while an amend to 50 was on its way. The gateway freed the other 40 at once, though the venue could still take the amend. The adapter's stop came some milliseconds later.

**Cause.** The gateway ended an order with its last fill, and took any amend for rejected.

**Fix.** It keeps the added lots until the exchange node answers the amend, which it always does. A caller that reports for its own connection need not, so there the order ends as before.

**Test.** `Books.TheLotsThatAnAmendAddsStayChargedUntilItsAnswerThoughTheOthersHaveFilled`.

**Cost.** One test of a flag for each report on the agent's thread.
