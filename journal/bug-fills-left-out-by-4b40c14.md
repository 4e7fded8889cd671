# Fills that the first release left out stay out (open)

**Found by.** A review.

**How it showed.** A fill that came before its account or instrument was imported was only kept in the journal by
release 4b40c14. It is still not in the books after an upgrade.

**Cause.** That release had no held fills.

**Fix.** None. Its checkpoints have no trace of such a fill, so holding it on replay would give replicas different
books. And an operator may since have put it right with the import's positions, `correct` or a load, so booking it now
could double it. The clearer's statement is the only source that can tell: load it once after the upgrade.

**Test.** `KnownIssues.AFillThatTheFirstReleaseLeftOutIsBookedOrHeld`, which is expected to fail.

**Cost.** None.
