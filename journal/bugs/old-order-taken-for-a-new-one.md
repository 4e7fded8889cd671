# A restarted `Client` took an old order for a new one

**Found by** a review.

**How it showed.** By reading: a new process follows and inquires about an earlier one's order, while one of its own with the same sequence is unsettled. The old order's outcome then has the new one's token.

**Cause.** `OrderTracker::account_of` went by the sequence alone, and each process counts from 1.

**Fix.** It compares the whole id, as its neighbours do.

**Test.** `OrderTracker.AnEarlierProcesssOrderIsNotTakenForOneWithItsSequence`.

**Cost.** None.
