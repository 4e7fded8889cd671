# A time within a date was taken for its year

**Found by** a review.

**How it showed.** `Fri Jan 8 06:00:00 2027` read as a day of 2006, and `20270108-06:00:00` as none, so that day's locates were refused.

**Cause.** The reader expected a time only at the end, after a space or a T. It also wanted the same text in every row.

**Fix.** It takes the time out wherever that stands, and reads the numbers that are left. Rows may differ in their times.

**Test.** `Dates.AreReadAsSpreadsheetsWriteThem`.

**Cost.** None known.
