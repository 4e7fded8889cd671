# A hole in the last keeper stopped every reader

**Found by** a review.

**How it showed.** The keeper that outlived two others was still copying, and no archive had that stretch. After `accept-loss`, exports and sealers waited for it for ever.

**Cause.** Readers pass over only what has been dropped, which is always the start of a journal.

**Fix.** The command finds the entries that no keeper or archiver has, and has a stand-in written for each. Readers report those as a loss and read on. A replica
looks for a checkpoint beyond them.

Dropping the journal up to the hole would delete sound records. Cutting it at the hole would void all later ones, even while ledgers still have the books. And a replaced keeper's hole begins near the start.

**Test.** `HoleInTheLastKeeper.*`, `Holes.*`, `StorageSeeds.NoConsentIsGivenAfterWhichAShardWouldNotOpen`.

**Cost.** With no checkpoint beyond the hole, nothing says what those entries did to the books, so the command refuses before it changes anything, and names the restore. About one storage seed in 2,500 ends so, as 5674 does, and counts as failed. A hole in the books of an adapter that has ended stays.

In seed 7846 only the archivers had the entries, and the keepers stayed `not ready`. A keeper that has asked its peers ten times in vain now asks the archivers too,
and takes what fits its lineage. See `StorageSeeds.KeepersFillAHoleThatOnlyTheArchiveHas`.
