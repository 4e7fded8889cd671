# A fill or bust of a forgotten order is told to no client

**Found by** a review. It is still open.

**How it shows.** After 100,000 later orders have ended, a late fill is booked as an outside trade. A bust, after 100,000 more with fills, raises an alert. The position is right.

**Cause.** Only the order's ticket has its token, and ended tickets are bounded, as each is a stored row that a standby holds in memory.

**What a fix needs.** Any bound only moves the edge. The ledger's records have the token beside each ClOrdID, so a reader of the journals would have to join the two. That has not been built.

**Test.** `KnownIssueAtAVenue.ALateFillOfAForgottenOrderReachesItsClient`, which is expected to fail.

**Cost.** That client must learn of the trade from the stream or an operator. Each further order that is remembered would cost a row on the keepers, and its memory in the adapter and the standby.
