# Options that a statement left out kept their old terms

**Found by** an outside test.

**How it showed.** After a 2:1 split by statement, a call kept its strike of 100 with the stock at 50, and was sold for a sliver
of its charge. A put kept a range of 10% when its stock's became 40%.

**Cause.** A load revised only the rows that it listed, and a clearer lists only what is held.

**Fix.** They follow the range as in `risk-terms`. At a split they stop trading, as the files give no exact ratio, and the load
fails if one is held. A holder that the files leave out needs confirming. Where nobody holds the stock, its options' new strikes
show the split.

**Test.** `Night.OptionsThatAreLeftOutFollowTheirUnderlyingsRange`, `Night.OptionsThatASplitLeavesOutStopUntilALoadListsThem`,
`Night.ASplitLeavesNoHolderOutSilently`, `Night.OptionsShowTheSplitOfAStockThatNobodyHolds`.

**Cost.** Such options must be listed again, unless `split` comes first. Those that follow a range count towards the 4 MiB of one
change.
