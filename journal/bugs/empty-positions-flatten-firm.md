# A positions file that was cut short flattened the firm

**Found by** an outside test.

**How it showed.** With only its header, it turned every position into cash, and all margin into room.

**Cause.** Only equities were checked, and they stay the same.

**Fix.** A load needs confirming if it has no positions, or if more than one account and a hundredth of the holders
would lose all of theirs.

**A file that lost only its last rows still passed.** Asking about every position that goes would stop ordinary nights, as accounts move to other brokers. So the reader notes
where the file ends, and which order its rows keep. A load needs confirming if a live position goes whose row would come after the last, and no exercise or new stock explains that.
So it does if the file stops within a quantity.
An unsorted file may still keep the rows of each account or symbol together, and then only its last group, or one that it lacks, can have been cut. In any other file every row could be the last.

**Test.** `Night.PositionsThatAreCutShortNeedConfirming`, `OnlyRowsThatAreMissingAtTheEndNeedConfirmingInAnyOrder`, `APositionsFileInNoOrderThatLacksItsLastRowNeedsConfirming` and `APositionsFileThatStopsWithinANumberNeedsConfirming`.

**Cost.** If the last account really gives a position up overnight, that needs `--confirm` or a row of 0. In a file that is neither sorted nor grouped, that holds for every account.
