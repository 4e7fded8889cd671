# What a morning settlement costs is no daily loss (open)

**Found by** an outside test.

**How it showed.** An account lost 288,926 by `expire` under a daily limit of 50,000, and traded on.

**Cause.** The books move the day's start by the payout, as for any correction. `exercise` hides the time value that it gives up in the same way.

**Fix.** None has been tried. The start must value such an option at the close, and the command must say that it is no correction.

**Test.** `Night.WhatAMorningSettlementCostsIsADailyLoss`, which is expected to fail.

**Cost.** None.
