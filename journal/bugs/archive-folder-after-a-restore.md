# After a restore, the folder of `archive` silently lacked late fills

**Found by** an outside test.

**How it showed.** Fills that followed their gateway's end were left out until the shard's journal had grown past its length from before the restore.

**Cause.** Those files were named by shard and entry alone, and a restored or a new cluster uses the numbers again.

**Fix.** A file ends with an entry that has a time in it, since idle ones are all alike, and its name has that entry's digest. `archive` refuses a folder whose latest such entry is not the journal's.

**Test.** `Trail.TheArchiveFolderHasAFillThatCameAfterItsGatewaysEnd`.

**Cost.** A restored cluster needs a new folder. A run reads the entries after the last such one again.
