# After a load, a late bust or fill of an option was booked on top of the statement

**Found by** an outside test.

**How it showed.** A statement already lacked 100 busted puts. The venue's bust came next morning, and left the account long
100 puts that didn't exist. A bust of a trade from a579be9 was likewise booked in the shares from before a split.

**Cause.** A load was told by a change of the instrument's own terms, which an option doesn't have, nor a stock that closes
unchanged. Trades from version 1 of the books had no terms at all, and passed.

**Fix.** A load, or a new opening price of its underlying, marks each remembered trade and ended order. What undoes or fills one is
held. At the upgrade, trades that may be from before a load or split are marked too.

**Test.** `Matrices.ABustOrLateFillOfAnOptionIsHeldAfterALoad`, `Matrices.ABustIsHeldAfterALoadAtTheSamePrice`,
`FirstBooksWithBusts.ABustOfTheirTradeIsHeldAfterASplit`.

**Cost.** One pass over the remembered trades at each load. Such a bust needs an operator.
