# After a restore, the folder of `archive` silently lacked late fills

**Found by** an outside test.

**How it showed.** Fills that followed their gateway's end were left out until the shard's journal had grown past its length from before the restore.

**Cause.** Those files were named by shard and entry alone, and a restored or a new cluster uses the numbers again.

**Fix.** A file ends with an entry that has a time in it, since idle ones are all alike, and its name has that entry's digest. `archive` refuses a folder whose latest such entry is not the journal's.

**A plain day writes no such file,** as a second outside test showed. So a folder that was newer than the backup passed, and after `accept-loss` it got 20 fills a second time.
Each run now notes each shard's latest such entry in the hidden list, before it copies the gateways' records. Comparing the lengths of their journals was left out, as one whose packs are away may look short too.
So a loss of only a gateway's keepers, in a cluster with more than three, still goes unnoticed.

**Test.** `Trail.TheArchiveFolderHasAFillThatCameAfterItsGatewaysEnd`, and `Backups`.

**Cost.** A restored cluster needs a new folder. A run reads the entries after the last such one again.
