# After a night's restart, the morning's fall cancelled a sound bid

**Found by** an outside test, on real processes.

**How it showed.** A 50% account withdrew 100 at night, which it could afford. The cluster had restarted with no feed. Its stock opened 2.9% lower, and its bid was cancelled.

**Cause.** A leader that had heard no price left the check of the withdrawal until it had some.

**Fix.** It checks at once, at the closes in its books.

**Test.** `NightPowerCall`.

**Cost.** None. If a close is unknown or was in doubt, the check still waits for prices, as nothing says what the bid needed then. `KnownIssueLetsNoMorningsFallCancelItAfterACloseInDoubt` is expected to fail.
