# An option that was a cent in the money lapsed if a load followed its split

**Found by** an outside test.

**How it showed.** A stock closed at 100.01 on the last day of a call at 100, and split 2:1. `open-day` exercised the call, but a load let it lapse.

**Cause.** Only `open-day` marked the settlement as one in new shares.

**Fix.** Both do, through one function.

**Test.** `Night.ALoadAfterASplitExercisesByACentOfTheOldShares`.

**Cost.** None.
