# A cancel under a stale ClOrdID shut out the right one

**Found by** an outside test.

**How it showed.** An amend's acceptance was lost, and a kill followed. The venue kept one cancel pending at a time: the first was refused for its name, the second as already pending. The order stayed live.

**Cause.** Each round sent the former name first.

**Fix.** From the second repeat on, the names take turns.

**Test.** `Matrices.TheNamesOfARepeatedCancelTakeTurnsToBeFirst`.

**Cost.** Such an order is cancelled up to seven seconds late.
