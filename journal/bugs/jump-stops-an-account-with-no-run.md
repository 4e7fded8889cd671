# A jump stopped any account whose run was outdated

**Found by** an outside test, on real processes.

**How it showed.** An account of 1,000,000 held an option, and so needed a new run each morning. A holding of 100,000 opened 28% up, and all its orders were refused.

**Cause.** Its run was put off for any jump of over 1% of equity, though it could not trade without one.

**Fix.** It waits only for a jump of over a quarter of its equity. The room holds at both ends of the span whatever the run saw.

**Test.** `RevisedJump.StopsNoAccountThatHasNoRunAndCanAffordIt`.

**Cost.** Its limit is shown at the print until the next run.
