# Another cluster's files were taken for ours

**Found by:** an outside test.

**How it showed:** Its keeper folder killed every ledger, its checkpoint became the books, its packs answered
for our shards, and its ring's approvals were salvaged into our records.

**Cause:** Nothing stored named its cluster.

**Fix:** A cluster has an id (`config/identity.h`). Folders of keepers, ledgers, archivers and rings are
stamped with it, checkpoints and packs carry it, and nodes with a disk compare it when they connect. What has
no id is accepted, so an archiver also serves a shard's recent entries only after comparing its last with the
keepers'.

**Test:** `Founding.AnotherClustersFolderIsRefusedAndSoIsItsWholeDataFolder`,
`ANewClusterSetsAsideTheRingsInAFolderThatItsFileNames`,
`TheClustersIdOutlastsItsSecretAndTravelsWithTheNextOne`; `Checkpointed.AnotherClustersIsIgnored`;
`Archiving.ThePacksOfAnotherClusterAreNotServed`.

**Cost:** A file `cluster-id` in each folder, and a field that was zero. A folder that only an earlier release
has written can't be told from ours. Nor can two clusters that were founded with one secret, but for their
rings on one machine.
