# An order whose last day had passed was approved

**Found by** an outside test.

**How it showed.** It traded, through every way in but FIX.

**Cause.** Only the FIX service compared the last day with the business date.

**Fix.** The check does.

**Test.** `Controlled.AnOrderWhoseLastDayHasPassedIsInvalid`.

**Cost.** None.
