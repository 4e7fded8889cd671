# A FIX session kept ended orders for longer than a day

**Found by** a review.

**How it showed.** They counted towards its limit of 2,000,000.

**Cause.** The queue of ended orders stopped at the first that was not due, and after a restart or a late fill it was
out of order.

**Fix.** It is kept by the time of each save.

**Test.** `FixMissed.AnOrderThatWasSavedAgainDoesNotKeepOthersFromBeingForgotten`.

**Cost.** None.
