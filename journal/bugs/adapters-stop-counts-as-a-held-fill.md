# An adapter's stop made a load ask for `--confirm`

**Found by** an outside test, once a late fill no longer cleared a gap in the drop copy.

**How it showed.** A venue skipped one fill and sent it later. The load was refused although the books were whole: "1 fills are held, and would be booked on top of this".

**Cause.** A shard keeps an adapter's stop of an account as a held fill of no lots, and the load counted it.

**Fix.** The load counts only real fills. It asks each adapter anyway, and still waits for one that has a report to book. The gap stops every account until it is dismissed.

**Test.** `HeldFills.StandInTheWayOfALoadButAnAdaptersStopAloneDoesNot`.

**Cost.** One pass over a shard's held fills for each question about accounts.
