# A fill without a ClOrdID left its order open

**Found by** an outside test.

**How it showed.** The drop copy had a fill first, with no ClOrdID. The client never heard of it, and the order never ended.

**Cause.** It was booked as an outside trade, and the order session's full copy was dropped as a repeat.

**Fix.** A report also finds its order by OrigClOrdID or OrderID. If only a later copy names the order,
[the fill is taken back and booked with its token](../venue-reports.md#a-fill-that-doesnt-name-its-order).

**Test.** `Matrices.AReportFindsItsOrderWithoutItsClOrdId`, `Matrices.TwoSessionsInAnyOrderGiveTheVenuesPosition`.

**Cost.** In that last case an export shows three fills for the one.
