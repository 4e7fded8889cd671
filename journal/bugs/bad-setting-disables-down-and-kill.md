# A slip in cluster.toml took the kill switch away

**Found by.** An outside test.

**How it showed.** With a value out of range in the file, `kill firm` exited with 1.

**Cause.** Every command read the file strictly.

**Fix.** `kill` leaves out the lines with faults, and warns of them.

**Test.** `Decisions.AKillNeedsNoReferenceFilesAndFindsAnAddedGateway`.

**Cost.** None known.
