# PositionEffect and LocateReqd never reached the venue

**Found by** an outside test.

**How it showed.** A FIX client closed an option with PositionEffect C, and sold short with LocateReqd N. The venue got neither field.

**Cause.** The adapter's requests had no such fields.

**Fix.** An order carries its client's marks to the adapter, which sends them on. A reduce-only order has PositionEffect C. See [the trail](../trail.md).

**Test.** `FixOrdinary.TheTraderAndTheMarksOfAnOrderReachTheVenue`.

**Cost.** The trader's id now reaches the venue too, so clients must leave it out if the venue refuses it. The time of these fields alone was not
measured.
