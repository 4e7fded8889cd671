# Nothing could cancel the orders of an adapter that had lost its books

**Found by** an outside test.

**How it showed.** The adapter rightly refused to run, and `kill --cancel` said that orders might be live. They were, and only the
venue's own means could end them.

**Cause.** The books held the only list of those orders, and the session's numbers.

**Fix.** `headroom venue cancel-orders` logs on to the order session with a reset, and cancels by the venue's list. It books nothing.
The manual has the steps from there back to trading, and a test takes them.

The adapter doesn't do this by itself. Empty books may be a disk that is mounted late, and every good-till-cancelled order would be
lost for that. New books can't simply carry on either: the ledgers keep charges for orders that only the old ones could release.

**Test.** `LostBooks.TheirOrdersAreCancelledAndARestoreTradesAgain`, `LostBooks.ThatTurnUpAgainBookNothingTwice`.

**Cost.** A kill alone still doesn't reach those orders, and trading again takes a restore of the whole cluster.
