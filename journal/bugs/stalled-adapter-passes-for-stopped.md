# `venue cancel-orders` took a stalled adapter for a stopped one

**Found by** a review.

**How it showed.** From another machine, the command went on to log on with a reset if the adapter gave no answer within a second.

**Cause.** It asked only for a Pong, and for a lock file that only the adapter's machine has.

**Fix.** It also refuses while anything listens at the adapter's address.

**Test.** `LostBooks.AreNotThoseOfAnAdapterThatOnlyStalls`.

**Cost.** An adapter that hangs must be stopped first.
