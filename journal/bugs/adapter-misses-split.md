# An adapter that was cut from shard 0 missed a split

**Found by** an outside test.

**How it showed.** It sent an option with its old strike, and booked an outside trade in the wrong one.

**Cause.** It learns of changes only from shard 0's leader, and didn't notice the silence.

**Fix.** After 0.5 s of that it answers that it is not at rest, so the split is refused. If it last knew the day closed,
it also rejects orders and holds trades that name a strike.

**Test.** `Matrices.AnAdapterThatMayHaveMissedASplitSendsNoOrderAndHoldsOptionsByStrike`,
`VenueTest.ItIsNotAtRestWhileItDoesNotHearShardZero`.

**Cost.** A cut from shard 0 across the opening shuts that venue.
