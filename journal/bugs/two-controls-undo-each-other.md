# Racing controls and caps undid each other

**Found by.** An outside test.

**How it showed.** Of two `controls` at once, one was lost though both were in force. Of two caps, the later raised the
earlier with no second operator. `controls` with a used id and a new value said "in force" and changed nothing.

**Cause.** The tool decided on a state that the ledger never checked, and an id's meaning left out values and files.

**Fix.** A request says how many commands its sender had seen. The shard rejects it if a later one set the same, and it
is worked out again. The head has a digest of the values, date or files.

**Test.** `Decisions.OperatorsWhoRaceNeitherUndoNorRepeatEachOther`, `TwoOperators.OfTwoRacingCapsTheLowerStands` and
`Decisions.AnIdThatOneShardHasUsedHidesNothingAndMeansOneThing`.

**Cost.** A date or files from before the upgrade are rejected if they are repeated after it.
