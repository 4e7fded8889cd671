# The audit passed falls that no node had noticed

**Found by** an outside test.

**How it showed.** A history that ignored a fall for 6 s exited 0 if an old print came each 0.9 s, or if runs kept completing.

**Cause.** Each old print and each completed run restarted the time that a node was allowed to be blind. A move in what an account only had on order
was never tested.

**Fix.** An approval over the true limit more than 50 ms after the tick is a violation, whatever the faults.
[A stray print](../audit-blind-50ms.md#an-old-print) excuses only 5 ms, and a run nothing.

**Test.** `Rule.ABudgetIsCutWithin50MsOfAShockWhateverTheFaults`, `Rule.AStrayPrintExcusesOnly5Ms`,
`Rule.ARunThatMissedTheFallDoesNotStartTheClockAgain`, `Rule.AnOrderAloneCanPassTheThreshold`.

**Cost.** A history that passed may now exit 3. The stricter audit takes [more CPU](../audit-blind-50ms.md#cost).
