# A cancel of a part freed the whole order

**Found by** an outside test.

**How it showed.** A venue cancelled 100 of 9,000 lots with ExecType 4, OrdStatus 0 and LeavesQty 8,900. The order ended here, and rested there with no charge, beyond any kill.

**Cause.** ExecType 4 or C was an end, whatever else the report said.

**Fix.** If OrdStatus and LeavesQty both say that it is open, the order stays charged and the venue is asked.

**Test.** `Matrices.ACancelThatLeavesLotsOpenEndsNothing`.

**Cost.** A venue that means an end by such a report frees the charge a second later.
