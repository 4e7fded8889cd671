# A ledger could claim that the keepers had lost entries

**Found by:** runs on separate machines, in 6 of 20 first starts; the rest, a review.

**How it showed:** `Refusing to lead shard` was logged, and the node then led.

**Cause:** The keepers' votes were older than what the node had applied. An earlier guard waited after each
entry that was read, but not after a checkpoint was taken up.

**Fix:** The alert is raised only when the difference has lasted for 3 s. The node still doesn't bid
meanwhile.

**Test:** `Checkpointed.OneThatIsAheadOfTheKeepersForAMomentRaisesNoAlert`. The runs on separate machines were
not repeated.

**Cost:** A true alert comes 3 s later.
