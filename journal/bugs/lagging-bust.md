# A bust or correction from the slower session cancelled its order, or held a fill for ever

**Found by** an outside test.

**How it showed.** A venue sent busts and corrections on the drop copy alone, 100 ms behind the order session's next fills.
A correction of the price cancelled a sound order. After a bust, a fill of 50 stayed held as a repeat.

**Cause.** The LeavesQty and CumQty of the bust were taken for the present ones. And a fill that was held for its CumQty was
not tried again.

**Fix.** An order is cancelled only if lots were undone and the report's own figures exceed its charge. Otherwise the venue
is asked. A bust lowers the venue's count by no more than its own lots, and held reports are tried again when that count
shows missing fills. Nor does a resent fill lower it, which let an account trade while later fills were still missing.

**Test.** `Matrices.ACorrectionOrBustThatLagsBehindAFillCancelsNothing`, `Matrices.AFillThatOvertookABustIsBookedOnTheVenuesWord`,
`Matrices.AGapIsSettledByAsManyOverdueFills`.

**Cost.** One status request for each such report.
