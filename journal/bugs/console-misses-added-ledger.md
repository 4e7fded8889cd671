# The console's kill missed a shard that an added ledger led

**Found by** an outside test.

**How it showed.** After ledgers went from three to six, a new one took a shard over. `kill firm` over HTTP stayed `saved`, and that shard traded on.

**Cause.** Every session of the console asked the ledgers of the file that the console had read at its start.

**Fix.** Sessions are opened from a copy of the file whose counts follow the directory, as a node's do. The two that last are opened again when it
grows.

**Test.** `Console.ItsKillReachesAShardThatAnAddedLedgerLeads`.

**Cost.** None.
