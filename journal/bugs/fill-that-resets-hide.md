# A client never heard of a fill that resets had hidden

**Found by** [the seeded venue](../seeded-venue.md), in two of 50,000 games.

**How it showed.** The drop copy had no ClOrdIDs, and resets lost an order's first answer, its cancel's and every status. Two cancel rejects then ended it as `rejected`. Its fill stayed an outside trade.

**Cause.** An OrderCancelReject has the OrderID too, and it was not read.

**Fix.** Any answer that has both names ties them. An order whose OrderID is known ends as cancelled.

**Test.** `VenueNames.ANamelessFillIsToldThoughOnlyCancelRejectsNameItsOrder`.
