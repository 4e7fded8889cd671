# Packs that were there stayed hidden

**Found by:** an outside test.

**How it showed:** With the oldest packs moved away, a keeper that had been down made the archiver disown all
later ones, for good. Packs that were put back stayed partly hidden.

**Cause:** The catalog could only grow at its end. It forgot all after a gap that the first keeper to answer
seemed able to fill, and a block that did not follow on replaced all after it.

**Fix:** The catalog is the union of its blocks, in any order. The archiver fills a gap if it can, and then
goes on from the end of the packs that follow. Only a block of another epoch replaces anything.

**Test:** `Catalog.HidesNothingInWhateverOrderOverlappingBlocksCome`;
`Archiving.AKeeperThatHasBeenAwayDoesNotHideThePacksAfterAGap` and
`AGapInThePacksIsFilledFromTheKeepersAndWhatFollowsItStays`.

**Cost:** None.
