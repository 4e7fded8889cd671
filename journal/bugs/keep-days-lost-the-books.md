# With `keep_days`, replacing ledgers lost the books

**Found by** an outside test.

**How it showed.** Once packs had expired, ledgers with empty disks never opened their shards. With two ledgers, one lost disk and a later restart
were enough.

**Cause.** An archiver deleted a shard's entries behind the ledgers' checkpoints, but the manual lets any ledger be replaced.

**Fix.** An archiver deletes them only behind a checkpoint on its own disk. It fetches one when it needs it, also if it finds a shard's first entries
gone, and is not ready until then. A ledger that finds no first entry asks the archivers too. Having leaders take checkpoints would have mended only
the case of two ledgers.

**Test.** `Retention.TheKeepersAndAnyOneArchiverRebuildTheBooks`.

**Cost.** One checkpoint for each shard, on the disk and in the memory of each archiver that has deleted packs.
