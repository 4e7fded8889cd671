# An archiver with a damaged pack was `up`

**Found by** a review.

**How it showed.** The other archiver was replaced before the scrubber had read the pack. Its records were lost, and `status` stayed well afterwards too.

**Cause.** Only the scrubber looked, every ten minutes. A block that nobody could mend was struck off the list.

**Fix.** `status` makes the scrubber read without pauses for up to 0.3 s, and the archiver is not whole meanwhile. That covers a small archive. For any
size, the new archiver's copying reads every block, and one that can't be read keeps its archiver `not ready` until it is mended. So the old folder is kept until both are `up`.

Reading the whole archive before each answer would take hours at 0.85 TB a day, and damage could still come the moment after.

**Test.** `Archiving.OneWithDamageThatNobodyCanMendIsNotWholeUntilThePackIsBack`, and the storage seeds.

**Cost.** `status` can take 0.3 s longer. If the other archiver's disk is gone before the damage is read, both copies are lost, and only a backup has them.
