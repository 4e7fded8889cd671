# One portfolio that hung the model held up other accounts

**Found by** an outside test.

**How it showed.** With two workers, another account waited 42 s for a run.

**Cause.** After 15 s the job was taken for slow and given to the second worker, which it hung too.

**Fix.** [A run that hangs is set aside](../cover.md#a-run-that-hangs) after 2 s, and another copy of the program takes its slot. Accounts on which the
model has hung are tried one at a time. Of equals, the account that was chosen longest ago goes first.

**Test.** `HungProgram.GivesUpItsSlotAndIsEndedOnlyWhenTooManyOthersHang`, `Revising.AccountsTakeTurnsWhenChangesComeFasterThanRuns`.

**Cost.** More copies of the program than slots may be alive. Their memory was not measured.
