# A load passed while the adapter had a trade to come

**Found by** an outside test.

**How it showed.** A trade that was held, known to be missing, or kept by a venue out of reach was booked on top of a
statement that had it.

**Cause.** The adapter's answer about rest counted only day orders and unsaved events.

**Fix.** It also counts held reports, orders that wait for the venue, and being out of step, and names the cause.

**Test.** `Unanswered.ThereIsNoRestWhileATradeMayBeUnbooked`.

**Cost.** A load, split or expiry needs the venue in step after the close, and every held report settled.
