# After a restart, a FIX Canceled gave no cause

**Found by** an outside test.

**How it showed.** An order of an earlier incarnation was cancelled by a kill, and its report had no Text.

**Cause.** The shard's journal has the cause, and the look-up dropped it.

**Fix.** The reply carries it.

**Test.** `FixRequests.AnOrphansCancelHasItsCause`.

**Cost.** An order that was cancelled before the reclaim still has none.
