# The folder of `archive` lacked the fills of ended gateways' orders

**Found by** an outside test.

**How it showed.** After a restart of its gateway, an order had its approval in the folder and no end. `export fills` and `explain` had the fill.

**Cause.** The command copied gateways' journals, and such a fill is only in a shard's.

**Fix.** It also follows each shard's journal, and writes what is late to files of the same columns. A fill or a cancel that follows the closing of
its login is late. A shard doesn't know which earlier fills the gateway recorded, so the run that finds the closing compares the two journals, once.

**Test.** `Trail.TheArchiveFolderHasAFillThatCameAfterItsGatewaysEnd`.

**Cost.** A run reads what is new in the shards' journals, and an ended gateway's fills are in memory while they are compared. A file may have no rows.
Where a gateway's records were deleted, a fill that it missed within 5 s of the first that is left is taken to be among them.
