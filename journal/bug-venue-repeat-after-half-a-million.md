# A repeat of a forgotten trade was booked again

**Found by** an outside test.

**How it showed.** A venue sent the first 1,000 of 510,000 trades again, and they counted twice.

**Cause.** An unknown name was taken for a new trade, though only 500,000 are remembered.

**Fix.** Once that memory is full, a trade is held if it is no later than the oldest there, or has PossResend and may
be. A repeat with neither a time nor that flag still can't be told.

**Test.** `Matrices.WhatMayRepeatAForgottenTradeIsHeld`.

**Cost.** Such a replay stops its accounts until it is dismissed.
