# Last night's load, given again, wiped out a day

**Found by** an outside test.

**How it showed.** After a day of trading, the same `load --date` took away its fills and transfers, and exited 0.

**Cause.** A load for the present date was taken for a second one of the same night, whether or not that day had been
opened since.

**Fix.** If it has, a load that changes any books needs confirming.
A night's second load could likewise be five days old. It must now be of the day that the last load opened, or else of the last weekday.

**Test.** `Night.ANightsSecondStatementIsOfTheLastCloseToo`, `Night.LastNightsFilesNeedConfirmingOnceTheirDayHasTraded`.

**Cost.** So does a corrected start-of-day statement that is loaded at midday.
