# A client is told of an amend that the venue never took

**Found by** game 318,845 of the seeded venue.

**How it shows.** An order for 12 fills, and 4 are busted, while an amend to 8 is on its way. A reset has lost those reports, and the drop copy has no ClOrdIDs. A status then shows Filled with a CumQty of 8, and the client hears `amended`. Its fills and the position are right.

**Cause.** An end whose CumQty is the amend's total accepts it, unless the books know of a bust. This bust was not yet known to be the order's.

**Fix.** An answer that an order has ended says how much of its OrderQty was left. Its CumQty stands for its total only if nothing was. The same mistake needed no bust: an order for 10 filled 8, refused an amend to 8, and was cancelled.

**Test.** `ModelVenue.NoAmendIsToldThatTheVenueNeverTook`, `Unread.AnOrderThatWasCancelledWithAnAmendsTotalFilledHasNotTakenIt`.

**Cost.** None.
