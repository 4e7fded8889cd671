# A plain kill ended the cancels of an earlier one

**Found by.** An outside test.

**How it showed.** `kill --cancel` and then `kill` were given while an adapter restarted. Its five orders stayed, and
traded.

**Cause.** The later kill replaced the earlier.

**Fix.** The leader follows it with a `HaltKept` record, so old journals mean what they did.

**Test.** `Commanding.OnlyAReviveEndsTheCancelsOfAKill`.

**Cost.** A new kind of record.
