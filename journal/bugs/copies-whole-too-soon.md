# Keepers and archivers said that they were whole when they were not

**Found by** an outside test.

**How it showed.** A replaced keeper logged `Every copy is whole again` after 4 KB of 30 MB. Replacing three in turn, by the manual, lost a million
acknowledged approvals. `status` called such a keeper `up`, and `restart` stopped another beside it. An archiver with a missing or damaged pack was `up`
too, and replacing the other lost those records.

**Cause.** Each judged by itself. A keeper looked for holes below its own end, and a copy whose end had not arrived had none. It did not wait for the
sync. An archiver passed over every gap in what the keepers had dropped, and its scrubber only alerted.

**Fix.** A keeper is whole when every copy reaches the end that its peers first reported, has no hole, and is synced. The log, `status` and `restart`
all go by that. An archiver starts each journal at its first gap, unless it has deleted those entries itself, which it now notes for every journal. A block
that can't be read is copied into a new pack. It is not ready meanwhile.

**Test.** `Replacement.AKeeperThatSaysItIsWholeMakesAnyOtherDiskNeedless`, `Archiving.APackThatIsGoneOrDamagedIsCopiedFromTheOtherArchiver`.

**Cost.** Replacements and `restart` wait for the copying. An archiver with a gap is not ready until the other answers. At first it also
archived nothing meanwhile, which an outside test found; it now goes on after a second, and comes back to the gap. Damage counts only once it has been read, which takes a pass of the scrubber.
