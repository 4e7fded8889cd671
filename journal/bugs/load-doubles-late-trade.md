# A trade that the venue sent after a load was booked on top of the statement

**Found by** a review, and an outside test.

**How it showed.** After `close-day` the drop copy broke, or had an open gap. A late trade of 500 was in the clearer's statement. The load passed, the venue
resent the trade, and the position was 1,100 for 600.

**Cause.** A venue [may shut for the night](closed-venue-blocks-night.md), so an adapter that has been in step after the close answers that it is at rest. Whatever came
later was taken to have happened later.

**Fix.** The adapter remembers that it gave that answer while out of step, and when the books then changed. Until it is in step again, it holds each new fill
that has no later TransactTime. Refusing the load for a gap would have left the silent break and the Logout, and would block nights.

**Test.** `Matrices.ATradeFromBeforeALoadThatComesAfterItIsHeld`, `Matrices.ButNotOneFromBeforeAPlainNewDay`.

**Cost.** Such a trade stops its account until an operator settles it, even if the statement lacks it. The adapter's books have version 4.
