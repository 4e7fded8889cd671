# After idle weeks, options that a load left out aged by one day

**Found by** a review.

**How it showed.** After 20 days with no trading, `load --confirm` moved the date on. An option that had expired meanwhile still traded.

**Cause.** A step of over 14 days was always taken to mend a mistyped first date.

**Fix.** It is a slip only if the last `open-day` or load gave a date that was far from its own clock, or if the date goes back. Otherwise all the
days count, and the check says so.

**Test.** `Decisions.ALoadAfterIdleWeeksAgesWhatItLeavesOutByAllOfThem`.

**Cost.** None. The founding files have [a rule of their own](mistyped-founding-date.md).
