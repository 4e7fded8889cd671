# Three of QuickFIX's acceptance cases failed

**Found by** an outside test.

**How it showed.** The manual said that all 57 pass. Three want a Logout with no Text after a Reject for a wrong CompID or SendingTime.

**Cause.** The gateway gave its own words there, and [our comparison allowed a Text](../fix-engine.md).

**Fix.** That Logout has no Text. The cause goes to the gateway's log.

**Test.** `FixSession.AStaleMessageIsRejectedInFixsWordsAndOnlyTheLogSaysHowStale`.

**Cost.** A client sees only FIX's own words, in the Reject.
