# A positions file that was cut short flattened the firm

**Found by** an outside test.

**How it showed.** With only its header, it turned every position into cash, and all margin into room.

**Cause.** Only equities were checked, and they stay the same.

**Fix.** A load needs confirming if it has no positions, or if more than one account and a hundredth of the holders
would lose all of theirs.

**Test.** `Night.PositionsThatAreCutShortNeedConfirming`.

**Cost.** A file that loses only its last few rows still passes, and shows only in the differences.
