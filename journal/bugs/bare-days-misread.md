# A second load after a holiday undid an expiry, and a first load left options a day too long

**Found by** an outside test.

**How it showed.** Friday's files were loaded twice for Tuesday. The second time, an exercised call traded again and every option gained four days.
In a cluster founded with no date, files that count `expiry_days` from their own day were never known as such.

**Cause.** The second load guessed that the last business day was Monday, and no option fitted that. A first load doesn't ask, and leaves the books a day
out, so that none fitted later.

**Fix.** A load's command keeps the days since the last business day. Options that expired that night have a say too, and files that revive one need
confirming. A first load that is in doubt, or a later weekend's that shows such books a day out, needs confirming if anything expires within a week.

**Tried.** Counting a first load's days from the last weekday. A cluster that is founded from one day's files, and dated by loading them, would then exercise early.
So would mending the day at a weekend, where the files are cut after midnight.

**Test.** `Night.TheSameFilesMeanTheSameAfterAHoliday`, `FilesThatUndoTonightsExpiryNeedConfirming`, `AFirstLoadGuessesNoExpiryThatIsNear` and
`AWeekendShowsThatTheFirstLoadsDaysMayHaveBeenOfTheDayBefore`.

**Cost.** Such a load needs a `business_date` column, or `--confirm`.
