# A roll before a future's last day needs confirming, for a jump that doesn't happen

**Found by** an outside test.

**How it showed.** The files give a future a later expiry, at 76 where the feed has 70, and its holders the same equity. The load says that their equity would jump.
With `--confirm` it doesn't.

**Cause.** The load [puts its price in the feed's place](roll-takes-old-close.md), but checks the accounts at the feed's.

**Fix.** The old books are valued at the old month's close, and the new at the stated price. A holder that the files leave out does jump, and gets its line.

**Test.** `Night.ARollBeforeTheLastDayNeedsNoConfirming`.
