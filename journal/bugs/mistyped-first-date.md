# A mistyped first business date was for good

**Found by** a review.

**How it showed.** After `open-day --date` with a wrong year, every load was refused.

**Cause.** Nothing can check the first date, and each later one must be within 14 days after it.

**Fix.** A confirmed load may go to a date that is within 14 days of the clock, from one that is not.

**Test.** `Decisions.ALoadPutsAMistypedFirstDateRight`.

**Cost.** None.
