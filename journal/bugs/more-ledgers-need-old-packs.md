# Raising `ledgers` left shards shut, silently

**Found by:** an outside test.

**How it showed:** With the oldest packs moved away, shards that moved to new nodes never opened, and no log
said why.

**Cause:** Their replicas asked only each other for a checkpoint, and then waited for the start of the
journal.

**Fix:** A replica that needs an entry that is in no archive asks every ledger each second. Nodes serve the
checkpoints of shards that they no longer have. If that fails for 3 s, an alert names the entry and the
remedy.

**Test:** `Archiving.AShardThatHasMovedGetsItsCheckpointFromAFormerReplica`.

**Cost:** None.
