# A late fill of a rejected FIX order was lost at a restart

**Found by** an outside test.

**How it showed.** A venue said that it knew no such order, and the client got Rejected. The gateway restarted, the venue filled the order after all, and the client was never told.

**Cause.** No rejected order was followed, which is right only for a denial.

**Fix.** One that has a token is followed like a cancelled one. With a fill it becomes Canceled or Filled, and loses the rejection's Text.

**Test.** `FixMissed.ALateFillOfARejectedOrderIsToldAfterARestart`.

**Cost.** None.
