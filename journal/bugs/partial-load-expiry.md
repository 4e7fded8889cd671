# Options that a statement left out expired at the night's price

**Found by** an outside test.

**How it showed.** Calls that closed 5 in the money lapsed, as the stock fell after hours.

**Cause.** A load filled in what its files lacked from the feed's latest prices.

**Fix.** It settles those at the close.

**Test.** `Night.WhatTheFilesLeaveOutExpiresAtTheClose`.

**Cost.** None.
