# An order whose fill was corrected upwards never ended

**Found by** an outside test.

**How it showed.** A venue corrected a fill from 4 lots to 6, and filled the last 4 of 10. The order stayed open, and blocked every load and split.

**Cause.** The lots that a correction added were booked, but not counted as the order's fills. So it waited for two more.

**Fix.** They count as a fill of the order.

**Test.** `Matrices.ACorrectionUpwardsUsesUpTheOrder`.

**Cost.** Speed was not measured. Old books [replay by the old rules](../venue-reports.md#old-books).
