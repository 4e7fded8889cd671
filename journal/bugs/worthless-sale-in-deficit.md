# An account in deficit couldn't sell worthless options

**Found by** the simulator, as `denies_too_much`.

**How it showed.** A holder of puts that are far out of the money offered them at a cent, and was blocked with `deficit`, reduce-only or not. It forwent the cent, and no risk.

**Cause.** A quote allows for its own rounding, about a thousandth for each unit, so the sale seemed to lose that in every scenario. A sale normally finds that room in the
holding's slack, and a worthless holding has none.

**Fix.** A reduce-only sale loses nothing in any scenario if the option is seven deviations out of the money in every cell, and its price is above the quote. The right to close bounds it.
It does not apply under a price that is in doubt. Taking all that is within the rounding for worthless went too far: seeds 4001149 and 4002013 then overspent by a few cents.

An unmarked sale was still blocked. A loss within twice the quote's rounding now proves nothing, so that sale is only refused. It can't be approved: a gateway can't tell it
from a short sale, and an account in deficit could then sell such options short without bound.

**Test.** `WorthlessOptions.AHolderInDeficitSellsThemReduceOnlyForACent` and `AnUnmarkedSaleIsRefusedAndNotBlocked`.

**Cost.** While the order rests, its gateway still counts the rounding, as a small debt.
