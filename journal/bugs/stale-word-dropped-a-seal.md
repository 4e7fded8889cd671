# Archivers lost a seal, and left a hole unfilled

**Found by** the storage seeds.

**How it showed.** Seed 2748 had a gap in a gateway's journal after both archivers were replaced. In seed 3890 no keeper became whole.

**Cause.** Both followed `accept-loss`. In the first, an archiver had called entry 114 safe, which was then given up and replaced by a seal. Its peer still believed that
word, and had the keepers drop the seal. In the second, only the second archiver had the entries that the last keeper lacked, and readers asked only the first.

**Fix.** An archiver's word names the entry's epoch too. A reader asks the archivers in turn.

**Test.** `StorageSeeds.AnArchiversWordForALostEntryDropsNoSealInItsPlace`, `StorageSeeds.AHoleOnTheKeepersIsSoughtInBothArchives`.

**Cost.** Eight bytes for each journal in an archiver's view.
