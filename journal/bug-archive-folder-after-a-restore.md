# After a restore, the folder of `archive` silently lacked late fills

**Found by** an outside test.

**How it showed.** Fills that followed their gateway's end were left out until the shard's journal had grown past its length from before the restore.

**Cause.** Those files were named by shard and entry alone, and a restored or a new cluster uses the numbers again.

**Fix.** The name also has a digest of its last entry. `archive` refuses a folder whose latest such entry is not the journal's.

**Test.** `Trail.TheArchiveFolderHasAFillThatCameAfterItsGatewaysEnd`.

**Cost.** A restored cluster needs a new folder.
