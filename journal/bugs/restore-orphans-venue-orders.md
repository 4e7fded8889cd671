# After a restore, later orders rested uncharged at the venue

**Found by** an outside test.

**How it showed.** A good-till-cancelled order from after the backup lived on at the venue. It was neither charged nor cancelled, and its ClOrdID
could be given again.

**Cause.** Books can't tell that they are a backup's, and the adapter did nothing about an order that they lacked.

**Fix.** [Every start is treated as a restore](../venue-reports.md#after-a-restore). The adapter draws new letters for its ClOrdIDs, asks for the venue's
open orders, and cancels those that its books lack.

**Test.** `Matrices.AfterABackupWhatTheBooksLackIsCancelledAndNoIdComesAgain`, `VenueTest.AnOrderThatTheBooksLackIsFoundAtTheStartAndCancelled`.

**Cost.** Their accounts are stopped until then. A venue that hangs up on an OrderMassStatusRequest needs `ask_for_open_orders = false`.
