# After a restart, a FIX market maker heard nothing for minutes

**Found by** an outside test.

**How it showed.** Of 3,000 quotes that had each been replaced 200 times, no cancel was reported in 45 s.

**Cause.** Every former version of every order was asked about in every round, and a turn's replies were thrown away if one was missing. The look-up
also walked all of its searches every 10 ms.

**Fix.** The reply for the version in force says which former ones have traded, and only those are asked about. Forgotten replacements are sought once.
Only unfinished searches are walked.

On busy cores the last hundred orders still stalled. Their two replies came in alternate turns, and repeated questions made each round of the look-up slower.
A turn that has had a reply now waits 3 s for the rest, and a round answers each question once.

**Test.** `FixRequests.AnOrphanIsSettledWithNoQuestionAboutVersionsThatNeverTraded`, `FixRequests.AnOrphanIsSettledThoughItsRepliesComeFarApart`.

**Cost.** None.
