# An adapter's books had one copy

**Found by** outside tests.

**How it showed.** After an adapter's disk was lost, no kill switch reached its orders, and trading again took a restore of the whole cluster.
With the disk intact, the adapter stood still for 0.3 to 1 s at each checkpoint.

**Cause.** The books were one file: a checkpoint, written on the adapter's own thread, and every input since.

**Fix.** [They are rows on the keepers](../adapter-on-the-keepers.md), and a standby can take them over.

**Test.** `VenueTest.AnOldOrEmptyDiskLosesNothing`, `Standby.*`, `RowJournals.*`, `Ahead.*`, `ModelVenue.TheSameHoldsThroughTakeoversOfAnAdapterThatSendsAhead`,
`Adapters` in `tests/upgrade`, and `spec/adapters.pml`.

**Cost.** An adapter needs two keepers to start and to report, and has a second thread and a second copy of its books in memory.
