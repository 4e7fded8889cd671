# A second load after a holiday undid an expiry, and a first load left options a day too long

**Found by** an outside test.

**How it showed.** Friday's files were loaded twice for Tuesday. The second time, an exercised call traded again and every option gained four days.
In a cluster founded with no date, files that count `expiry_days` from their own day were never known as such.

**Cause.** The second load guessed that the last business day was Monday, and no option fitted that. A first load doesn't ask, and leaves the books a day
out, so that none fitted later.

**Fix.** A load's command keeps the days since the last business day. Options that expired that night have a say too, and files that revive one need
confirming. Books that are a day out are mended at the next weekend. A first load that is in doubt needs confirming if anything would expire before then.

**Tried.** Counting a first load's days from the last weekday. A cluster that is founded from one day's files, and dated by loading them, would then exercise early.

**Test.** `Night.TheSameFilesMeanTheSameAfterAHoliday`, `FilesThatUndoTonightsExpiryNeedConfirming`, `AFirstLoadGuessesNoExpiryThatIsNear` and
`AWeekendShowsThatTheFirstLoadsDaysWereOfTheDayBefore`.

**Cost.** Such a first load needs a `business_date` column, or `--confirm`.
