# A dismissed report left its order's count wrong

**Found by** an outside test.

**How it showed.** After a resting order's night fill was dismissed, the order lacked that fill for good, and its account stayed stopped. After a next-day bust was dismissed, the order's real fills were held as repeats.

**Cause.** Dismissing only noted the report's name. The venue's CumQty had its lots, and the order's own count did not.

**Fix.** If the venue's CumQty bears a dismissed report out, the order's count follows it, and the held reports are tried again. The client is told of a bust, and of a sound fill of an open order.
That fill is booked and at once taken back, as only a fill settles its charge.

**Test.** `Matrices.ADismissedFillOfARestingOrderCountsForIt`, `Matrices.ADismissedFillWithNoPriceCountsOnceAndIsNotTold`, `Matrices.TheFillsThatFollowADismissedBustAreBooked`.

**Cost.** `export fills` has such a fill and its opposite. The lots of one with unsound terms stay charged until its order ends.
