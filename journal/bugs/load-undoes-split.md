# A load undid a split

**Found by** an outside test.

**How it showed.** A 1:25 split was entered, and then a statement that had been cut before it was loaded. Equity of 40,000 became 1,000,000.

**Cause.** A load trusted its files. Nothing compared the outcome with what was there before.

**Fix.** [Every plan values each account before and after](../false-money-at-night.md#the-choice). A jump, or files that would undo that night's split,
needs `--confirm`.

**Test.** `Night.ASplitIsNotUndoneNorLeftOutOfAnAccountSilently`, `Night.ANewPriceWithTheOldSharesIsAJump`,
`Night.TradesFeesAndAFallNeedNoConfirming`.

**Cost.** A real jump needs confirming too. Speed was not measured.
