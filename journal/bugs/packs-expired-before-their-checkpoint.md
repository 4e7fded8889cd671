# Packs expired behind a checkpoint that was only in memory

**Found by** a review.

**How it showed.** An archiver with a full disk that ended just then could not rebuild the books.

**Cause.** The disk had no room for the checkpoint until packs had gone, so they went first.

**Fix.** An archiver's disk has a reserve, as a keeper's has, on which only checkpoints draw. No pack goes before its checkpoint is synced.

**Test.** `Retention.OnAFullDiskPacksGoOnlyOnceTheReserveHasTakenTheirCheckpoint`, `RealDisk.OnlyAnUrgentReplacementDrawsOnTheReserve`.

**Cost.** Up to 64 MiB of each archiver's disk. If the checkpoints are larger, a full disk expires nothing until an operator makes room.
