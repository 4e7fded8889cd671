# A split that nobody had entered became buying power

**Found by** an outside test.

**How it showed.** The books had 100,000 shares at 0.40, and the stock opened at 10 after a 1:25 split. Equity of 40,000 read 1,000,000.

**Cause.** The new shares' price was applied to the old shares, as if it were a gain.

**Fix.** The ledger [watches for a step that looks like a split](../../docs/changing-data.md#a-split-that-nobody-entered). The stock and its holders then
wait until the price comes back, the split is entered, or an operator gives `unrestrict`.

**Test.** `QuietMorning.ASplitThatNobodyEnteredStopsItsHoldersUntilItIs`, `MorningJump.ASplitIsNoRoomHoweverLongTheOldSharesWereQuoted`,
`MorningJump.ASplitIsNoRoomThoughNobodyLedWhenItCame`.

**Cost.** A stock that really halves in one step stops its holders until an operator says so. A small split, such as 5:4, is not seen until a
statement has it.
