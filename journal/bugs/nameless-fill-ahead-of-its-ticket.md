# A nameless fill counted twice after a takeover

**Found by** game 305,147 of the seeded venue.

**How it showed.** With `send_before_saving`, an order filled before it was saved, and its adapter was lost. A drop copy with no ClOrdIDs brought the fill first. The position was 3 too high.

**Cause.** A trade from outside can't belong to an order that was placed after it came. But this order's ticket was made only when its gateway repeated it.

**Fix.** A trade that comes while any gateway may yet repeat an order may belong to any later ticket.

**Test.** `ModelVenue.ANamelessFillOfAnOrderThatWentAheadOfTheBooksCountsOnce`.

**Cost.** None.
