# One bad sector of an adapter's books dropped all that followed

**Found by** an outside test.

**How it showed.** The adapter forgot a resting order without a word, and a second one took the same room.

**Cause.** The file had no checksums, and anything unreadable was taken for its torn end.

**Fix.** The checkpoint and each block of inputs have a checksum, and each block says how much had been synced. Damage
within that is refused. Only what follows may be torn.

**Test.** `BooksOnDisk.DamageToWhatWasSyncedIsRefusedAndATornTailIsNot`,
`BooksOnDisk.ALostSectorAroundTheLastSyncIsRefused`.

**Cost.** Version 2 of the file, and one more write for each sync. Version 1 still opens.
