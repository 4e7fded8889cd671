# A cash account's bid for a future below zero needed no buying power

**Found by** an outside test.

**How it showed.** An account of 100,000 bought 40 lots of 1,000 units at -20, and was at once 700,000 short under its margin class.

**Cause.** A holding counts at the size of its value, but a bid counted at its price, and never below zero.

**Fix.** A bid counts for at least the size of a negative market value.

**Test.** `Client.ACashAccountPaysForAFutureBelowZeroAsItWouldHoldIt`.

**Cost.** None.
