# A load gave back a withdrawal in silence

**Found by** an outside test.

**How it showed.** A statement that was cut before a withdrawal of 40,000, and had a purchase that only the clearer
knew, loaded with no check.

**Cause.** The transfer was compared with the change of cash, which any trade hides.

**Fix.** It is compared with the change of equity that no price or split explains, both with and without dividends.
A second outside test showed why both: where the clearer's close was a little under the feed's, the withdrawal passed for a dividend.

**Test.** `Night.ATradeInTheFilesDoesNotHideThatTheyLackAWithdrawal`, `Night.AWithdrawalThatTheFilesLackDoesNotPassForADividend`.

**Cost.** A real dividend of over half of that night's withdrawal needs confirming.
