# What a morning settlement cost was no daily loss

**Found by** an outside test.

**How it showed.** An account lost 288,926 by `expire` under a daily limit of 50,000, and traded on.

**Cause.** The books moved the day's start by the payout, as for any correction. `exercise` hid the time value that it gave up in the same way.

**Fix.** Both commands say that they are no correction, and leave the start alone. An option that awaits its price counts in the start at what it would pay when the day opens, as
its hedge does. Old commands lack the flag, and keep their meaning.

**Test.** `Night.WhatAMorningSettlementCostsIsADailyLoss`.

**Cost.** None.
