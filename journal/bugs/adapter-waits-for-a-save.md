# The FIX adapter froze while the keepers could not save

**Found by** an outside test.

**How it showed.** With two keepers down for over one heartbeat, or with over 256 open orders, `kill --cancel` cancelled nothing.

**Cause.** A session blocked the loop until a message's number was saved, and set only 256 aside.

**Fix.** A session never waits. It queues a message whose number is unsaved, and the order session keeps 8,192 numbers aside, and four for each open order.

**Test.** `VenueSession.SendsItsCancelsWhileNothingIsSavedButNoUnsavedNumber`.

**Cost.** A larger gap fill after a crash. The drop copy sends nothing during the outage, so the venue may end it.
