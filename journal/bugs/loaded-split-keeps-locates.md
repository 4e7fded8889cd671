# A split in a statement ended no locate

**Found by:** an outside test.

**How it showed:** After 1:10, a locate for 5,000 old shares passed a short sale of 5,000 new ones.

**Cause:** The books looked only at `Revision::splits`, and a load's split is among the awaited prices.

**Fix:** `Revision::split_underlyings` serves the locates and the cutoffs. Revisions of earlier releases keep
their meaning.

**Test:** `Night.ASplitInTheFilesEndsTheLocatesButNotInAnOldJournal`.

**Cost:** Give such a stock's locates after the load.
