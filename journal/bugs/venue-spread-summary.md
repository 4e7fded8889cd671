# A spread's summary was booked as stock

**Found by** an outside test.

**How it showed.** A call spread came on the drop copy as two legs and a summary. The summary became 50 shares.

**Cause.** The adapter did not read MultiLegReportingType, and took whatever was no option or future for a stock.

**Fix.** Only the legs are booked. A summary is held until a leg with its OrderID has come.

**Test.** `Matrices.ASpreadIsBookedByItsLegsWhicheverComesFirst`.

**Cost.** A summary with no leg stops its account. One with only some of its legs [goes unnoticed](../venue-reports.md#not-known).
