# Orders that were denied before the check were in no record

**Found by** an outside test.

**How it showed.** An order for an account that its client may not trade was blocked, and the archive had no row for it.

**Cause.** Only the check wrote to the ring. Permits, names, malformed orders, dead connections and spent ids were all answered before it.

**Fix.** `Gateway::record_denial` writes the same record without a check, so the format is unchanged. The ways in call it through a queue of their own,
which also holds the denials that a full ring causes. A denial for a spent id decides no fate, as that id may have been approved before.

**Test.** `Switchboards.WhatItDeniesItselfIsRecordedWithItsClient`, `Switchboards.DenialsWaitForAFullQueueAndTheOverflowIsCounted`,
`Trail.TheArchiveFolderHasDenialsThatWereNeverJudged`.

**What no rule can do.** Keep them all [while nothing can be saved](denials-past-a-full-ring.md).
