# A late fill from before a split was booked as new shares

**Found by** an outside test.

**How it showed.** A fill in the old shares came after the split, and was booked as it was.

**Cause.** Nothing asked on which side of a split a fill had traded.

**Fix.** The ledger holds a fill in the stock or its options until they can trade again. After that, the adapter holds the fills of orders that ended
before the split. Either stops the account.

**Test.** `Places.SoIsOneInAStockOrItsOptionThatComesAfterTheirSplit`, `Places.ASplitStocksFillsAreHeldOnlyUntilItCanTradeAgain`,
`Matrices.AFillOfAnOrderThatEndedBeforeASplitIsHeld`.

**Cost.** The account is stopped until an operator settles the fill.
