# Files from two nights before loaded unchecked

**Found by** an outside test.

**How it showed.** Monday's undated files, given again on Wednesday, wiped out two days of trades.

**Cause.** Only the last night's digests were compared.

**Fix.** The files are compared with those of every load that the shard still lists. Positions alone count only for the last night, as a firm may come back to older ones.

**Test.** `Night.TheFilesOfAnyEarlierNightNeedConfirming`.

**Cost.** None.
