# A Pending New can outlive its gateway

**Found by** a review. It is still open.

**How it shows.** A FIX gateway answers an order, and dies before the order's ClOrdID is saved. The order never leaves. A client that resends it gets Rejected, though the approval may be in the records.
One that resets its numbers gets only a News with the first void MsgSeqNum, and no report.

**Cause.** The answer must come within 50 us, and a save takes milliseconds.

**Why there is no whole fix.** If the machine is lost in between, only the client has the ClOrdID, so no report can name it. And the successor can't tell an approval from a denial that the client has acted on, so it must not let a resent order trade.
After a crash of the process alone, the ring could give the names. That has not been built: clients would need to handle the News all the same.

With `answer_when` at `copied` or `saved`, the answer waits for the save, and this can't happen.

**Test.** `KnownIssue.APendingNewEndsAfterACrashThoughItsClientNeverAsks`, which is expected to fail.
