# A failed stat made a file look absent

**Found by:** an outside test; the quota and the clock, a review.

**How it showed:** A keeper wrote a new segment over its newest, an archiver did so with a pack, and `up`
replaced the secret of a running cluster.

**Cause:** The listing skipped any file that it could not stat, and `exists` gave false on an error. Nearby,
the reserve was not used for EDQUOT, and a start chose the files to sync by their times, which a step of the
clock reorders.

**Fix:** Only ENOENT means absent (`config::is_present`). A secret gets its name by `link`, which never
replaces. A failed listing is repeated. Files to sync are chosen by their numbers.

**Test:** `RealDisk.OnlyAMissingFileIsAbsentAndOneThatCantBeLookedAtFailsTheList`,
`AnExceededQuotaDrawsOnTheReserve`, `TheLastSegmentIsSyncedAtTheStartWhateverTheClockSaid`;
`Founding.ASecretThatCantBeLookedAtIsNotReplaced`.

**Cost:** None.
