# A spread's short leg was bought back at a bad volatility, uncharged

**Found by** an outside test of the fix that limits what a print excuses.

**How it showed.** Both puts of a spread were given a volatility of 3. The account bought the short one back at 33.95, where it was worth 3.97, and its equity went from 100,000 to -49,898.

**Cause.** Closing an option was excused the whole jump, as the room had lost that already. But the other leg's gain had offset the loss.

**Fix.** Only the part is excused that the jump has cost all the account's options on that underlying together, as for a price.

**Test.** `BadPrint.ASpreadsShortLegIsBoughtBackAtAHighVolatilityForWhatItOverpays`.

**Cost.** For `gain_wait` after a real jump, closing one leg of a spread needs more room. Such a check values each option that the account holds on that name. It was not timed.
