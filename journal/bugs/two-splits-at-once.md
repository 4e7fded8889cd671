# A split was applied twice

**Found by.** An outside test.

**How it showed.** Two operators gave the same split a moment apart, or one of them had a slow clock, and 100 shares
became 400.

**Cause.** "Once a night" was checked before the plan read its edition, on a list that was sorted by the senders'
clocks.

**Fix.** It is checked after planning, in shard 0's order. The ledger rejects a plan whose edition has passed, and the
command is then worked out again. `actions` keeps each shard's order too.

**Test.** `Decisions.OperatorsWhoRaceNeitherUndoNorRepeatEachOther`.

**Cost.** None known.
