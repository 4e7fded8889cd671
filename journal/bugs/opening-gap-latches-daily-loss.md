# An opening gap gave a hedge a daily loss for the whole day

**Found by** an outside test.

**How it showed.** One leg opened 4% down, which was in doubt. Both legs then fell, and the account stayed close-only though it had lost nothing.

**Cause.** Lots with no sure price in the day's start were left out of the best case, which is the one that latches.

**Fix.** The best case has what they have gained since the price that showed.

**Test.** `DailyLoss.IsNotMadeForTheDayWhileALegThatOpenedWithAGapGains`.

**Cost.** The account is still close-only until that doubt ends.
