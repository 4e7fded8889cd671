# An archive that ran while packs were away lacked fills for good

**Found by** an outside test.

**How it showed.** `archive` ran with old packs moved away, and again once they were back. The folder lacked 3 to 7 of 1,400 fills.

**Cause.** A gateway had ended just after those packs. Its closing was in reach, so it was filed, with a guess at which fills its journal had. Nothing looked at it again.

**Fix.** While a life's last 5 s are in neither the cluster nor the folder, the entries that close it are left out, with the usual warning. The folder goes on lacking them, so each run tries again.

**Test.** `ShortTrail.ALifeWhoseLastSecondsWereAwayGetsItsEndsOnceTheyAreBack`.

**Cost.** If the packs never return, the folder lacks those entries' rows. With `keep_days` they can't be told from expired ones, so the guess stays.
