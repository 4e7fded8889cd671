# A doubted daily loss outlived its limit

**Found by** an outside test.

**How it showed.** An account was close-only until a gain proved true. Its limit was taken away, and it stayed so for the day.

**Cause.** Only accounts with a limit are looked at.

**Fix.** A change of the terms ends such a wait for any account that has no limit any more. A sure loss still needs `--lift`.

**Test.** `DailyLoss.ThatADoubtedGainWouldOffsetEndsWithItsLimit`.

**Cost.** None.
