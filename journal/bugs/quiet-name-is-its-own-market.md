# A quiet name's estimate was wrong

**Found by** an outside test, on real processes.

**How it showed.** Eight names that had drifted apart fell 8%, and the estimate for a quiet ninth was no move. One stock's split moved the estimates of others.
A writer of puts on a quiet name kept 75,600 of room, where the estimate left none.

**Cause.** A market was the median level since the founding, with quiet names in it, and no split restated a level. The ledger took only an estimate's loss of value.

**Fix.** A market moves by the change in the median of the names that have ticked. Each name keeps its lead for about a minute, since a sum of median steps misses a move that names make one after
another. A step is measured from a stated price once that is nearer. The ledger values quiet holdings at the estimate in every scenario.

**Test.** `DriftedNames`, and `QuietNames.AWriterLosesTheMarginThatItsPutsWouldNeed`.

**Cost.** Five names that tick can move the estimates of many that do not.
