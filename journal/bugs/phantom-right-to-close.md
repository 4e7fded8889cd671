# A dead gateway's ordinary order kept a right to close

**Found by** an outside test.

**How it showed.** A holder rested an offer, and a reduce-only stop with cancel on disconnect. Its gateway crashed, and the stop was cancelled. Every new reduce-only order was
blocked with `would_open` while the offer rested.

**Cause.** The books took over the gateway's right up to all that it had resting on that side, as the exchange's list didn't say which orders were reduce-only.

**Fix.** The list and its sums mark ordinary orders, and those take no right with them. Older events have no mark, and older checkpoints a zero in what was padding, so both mean what they did.
Nor are 4b40c14's orders marked, of which no exchange knows the kind: the upgrade test caught a first attempt that let a position be closed twice.

**Test.** `AdoptedClose.KeepsNoRightIfItEndedWithItsGateway`.

**Cost.** One more sum where an account has both kinds on one side.
