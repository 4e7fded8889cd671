# A repeat of a forgotten trade was booked again

**Found by** an outside test.

**How it showed.** A venue sent the first 1,000 of 510,000 trades again, and they counted twice.

**Cause.** An unknown name was taken for a new trade, though only 500,000 are remembered.

**Fix.** Once that memory is full, a trade is held if it is no later than the oldest there, or has PossResend and may
be. A trade with no time leaves a fingerprint of its name and terms, kept for five business dates, and whatever matches
one is held too.

**Test.** `Matrices.WhatMayRepeatAForgottenTradeIsHeld`, `BrokerTest.AnUnmarkedRepeatOfAForgottenTradeCountsOnce`.

**Cost.** Such a replay stops its accounts until it is dismissed. Version 3 of the books, with 8 bytes for each forgotten
trade of a venue that gives no TransactTime.
