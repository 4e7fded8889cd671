# A roll before a future's last day needs confirming, for a jump that doesn't happen (open)

**Found by** an outside test.

**How it shows.** The files give a future a later expiry, at 76 where the feed has 70, and its holders the same equity. The load says that their equity would jump.
With `--confirm` it doesn't.

**Cause.** The load [puts its price in the feed's place](roll-takes-old-close.md), but checks the accounts at the feed's.

**What would mend it.** Checking them at the stated price, as for a dividend, with a line for each holder that the files leave out. That has not been tried.

**Test.** Expected to fail: `Night.ARollBeforeTheLastDayNeedsNoConfirming`.
