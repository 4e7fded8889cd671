# A dividend counted twice after corrected files and a feed's restart

**Found by** a review.

**How it showed.** A second statement moved the ex-dividend price from 95 to 95.01. A feed that started afterwards published the old close of 100.

**Cause.** The feed still had 95 when the second load came. Both the ledger and the next feed took that for a trade, which ends the replacement. A
feed also remembered such a trade for good, so a later dividend from the very same close was not replaced.

**Fix.** The ledger counts only a price that is new since the last change of contracts. A new feed takes trades far from the close only from the
books, and any feed forgets one with its dividend.

**Test.** `RevisedJump.ThePriceOfFilesThatAreThenCorrectedIsNoTrade`, `Night.ARestartedFeedTakesNoEarlierStatementsPriceForATrade`,
`Night.ALaterDividendFromTheSameCloseCountsOnceToo`.

**Cost.** None.
