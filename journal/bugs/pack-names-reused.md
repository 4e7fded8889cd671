# Archive packs reused names, and fills were lost

**Found by** an outside test.

**How it showed.** All packs were moved away to free the disk, and later put back. They overwrote newer ones, and half of the fills were gone.

**Cause.** Packs were numbered on from the highest in the folder, so the count began again in an empty one.

**Fix.** A pack is [named by the time of its writing](../archive.md#the-names-of-packs), or by the highest name plus one if the clock is behind that.

**Test.** `Archiving.PacksThatWereAllMovedAwayLoseNothingWhenTheyArePutBack`.

**Cost.** Old packs that already share a name must be renumbered by hand. Speed was not measured.
