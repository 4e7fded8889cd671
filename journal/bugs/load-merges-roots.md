# A load merged options that differ only in their root

**Found by** an outside test.

**How it showed.** A new SPX call was taken for the renamed SPXW one, and its orders reached the venue as SPXW.

**Cause.** A root that is the underlying's symbol was read as none given.

**Fix.** A root that the files state must match, and replaces the one that an option had.

**Test.** `Night.OptionsWithOtherRootsAreOtherContracts`.

**Cost.** None.
