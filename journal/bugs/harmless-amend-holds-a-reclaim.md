# Any unanswered amend held a dead gateway's budget for 15 s

**Found by** a review.

**How it showed.** A gateway died while a venue held an amend to fewer lots. Its budget came back after 15 s, and not 2 s. An amend that was older than that already could hold it for 32 s more.

**Cause.** All amends had the patience that is meant for those whose order must be cancelled, and were looked at only when they were next due.

**Fix.** One that the order's charge covers is left to the venue after a second, and each is looked at when the close begins.

**Still open** for an amend to more lots or a worse price. The books can only cancel that order, and a slow answer should not cost a client its order.

**Test.** `VenueNames.OneThatAddsNoChargeHoldsUpTheCloseOnlyForItsFirstSecond`.

**Cost.** Such an order stays charged on its former terms, though the venue takes the amend a moment later.
