# A dividend counted twice after corrected files or a holiday

**Found by** an outside test.

**How it showed.** Equity of 200,000 read 250,000 until the stock traded, after a second statement with another cent, or an `open-day` with a later
date.

**Cause.** Any new price or date ended the replacement of the feed's old close. The feed also took its own replacement for a trade.

**Fix.** The replacement stays until a day has been opened, and the feed keeps the price that it was given.

**Test.** `Night.ADividendOutlastsCorrectedFiles`, `Night.ADividendOutlastsAHoliday`.

**Cost.** None.
