# A net price far from the market gave a leg a price below zero

**Cause.** Each leg moved from its value by the same part of it. That part is over 1 once the net price is further off than the legs are worth, and a simulated exchange filled the leg there.

**Fix.** A leg's share stops just above zero, and the other side's legs take the rest. If there are none, the spread is blocked unless that leg is a future.

**Test.** `Spreads.ANetPriceFarFromTheMarketGivesNoLegAPriceBelowZero`.
