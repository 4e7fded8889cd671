# A client is told of an amend that the venue never took

**Found by** game 318,845 of the seeded venue. It is still open.

**How it shows.** An order for 12 fills, and 4 are busted, while an amend to 8 is on its way. A reset has lost those reports, and the drop copy has no ClOrdIDs. A status then shows Filled with a CumQty of 8, and the client hears `amended`. Its fills and the position are right.

**Cause.** An end whose CumQty is the amend's total accepts it, unless the books know of a bust. This bust was not yet known to be the order's.

**What a fix needs.** The report's OrderQty of 12 would show it, but reaches the books as another event. No fix has been tried.

**Test.** `ModelVenue.KnownIssueNoAmendIsToldThatTheVenueNeverTook`, which is expected to fail.
