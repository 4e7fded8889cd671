# A new archiver was whole before it had what its predecessor had vouched for

**Found by** a storage seed.

**How it showed.** Both archivers were replaced, each once the other said that it was whole. Two acknowledged approvals were in no journal.

**Cause.** Whole meant having all that the keepers had dropped. But the other archiver believes a peer's last word for 2 s, and on that it let them drop more.

**Fix.** An archiver is whole only with all on its disk that was saved when it started.

**Test.** `StorageSeeds.ANewArchiverOwesAllThatItsPredecessorMayHaveCalledSafe`.

**Cost.** One that restarts is `not ready` until it has caught up.
