# A Pending New outlived its gateway

**Found by** a review. It is fixed for a crash of the process, and open for the loss of the machine.

**How it showed.** A FIX gateway answers an order, and dies before the order's ClOrdID is saved. The order never leaves. A client that resent it got Rejected.
One that reset its numbers got only a News with the first void MsgSeqNum, and no report.

**Cause.** The answer must come within 50 us, and a save takes milliseconds.

**Fix.** Each pending order or replacement is noted in shared memory beside the ring, and struck out before it may leave. The next process rejects those that the session's journal lacks.
The ring itself has the ClOrdID too, but not the OrderID, and its records are gone once they are saved, which may be before the session is.

The first version also rejected an order that the journal had as unanswered, as one that waits for budget is, so it had two tickets. An outside test found that. A note of a known ClOrdID is now left to the records.

**Why there is no whole fix.** If the machine is lost in between, only the client has the ClOrdID, so no report can name it. And the successor can't tell an approval from a denial that the client has acted on, so it must not let a resent order trade.
With `answer_when` at `copied` or `saved`, the answer waits for the save, and this can't happen.

**Test.** `FixCrash.WhatWasPendingIsRejectedThoughItsClientNeverAsks`, `FixCrash.EachPendingNewIsEitherRejectedOrFollowed`, `FixCrash.AnOrderThatHasLeftIsNotRejectedThoughItsJournalGoesBack`, `FixCrash.OneThatWasSavedWhileItWaitedForItsAnswerIsRejectedOnce`.
`KnownIssue.APendingNewEndsAfterAMachinesLossThoughItsClientNeverAsks` is expected to fail.

**Cost.** 2 MiB in each standalone gateway's ring folder, and a copy of some 60 bytes for each FIX approval. After a machine's loss, or a takeover by another gateway, a client that ignores
the News and never asks still believes in an order that does not exist. No position or charge is wrong.
