# An amend that the venue refused was taken as accepted

**Found by** an outside test.

**How it showed.** A bid for 9,000 was amended to 100. A fill under the amend's ClOrdID came before the refusal, or a status
after it. The charge fell, a second bid took the room, and a kill named the first by a ClOrdID that the venue didn't know.

**Cause.** Any report of an open order under an amend's name counted as its acceptance.

**Fix.** Only New and Replaced do. A fill or a status counts unless it is Pending Replace, or shows the terms that were in force.
A trade has no limit, so an amend of the price alone waits for a report that has one, unless the fill is beyond the former limit or completes the order.

**Test.** `Matrices.AFillUnderAPendingAmendsNameDoesNotAcceptIt`, `Matrices.AStatusUnderARefusedAmendsNameDoesNotRenameTheOrder`,
`Matrices.AFillAcceptsANewPriceOnlyIfItShowsThat`.

**Cost.** A new kind of event, `described`. Stored inputs of earlier books are replayed as before.
