# A replacement under which only a bust had come was told as rejected

**Found by** an outside test.

**How it showed.** A FIX gateway died with a replace at the venue. The venue took it, corrected an earlier fill, and ended the order. The client was told that the replace was rejected, and never heard of a later bust.

**Cause.** The look-up leaves out its word that a token came into force if any trade under it shows that. The session counted only fills, so it dropped the token under which all later reports came.

**Fix.** A bust or a correction under the replacement counts too, as it does for `Client`.

**Test.** `FixCrash.AReplacementUnderWhichOnlyABustCameHasTakenEffect`.

**Cost.** None.
