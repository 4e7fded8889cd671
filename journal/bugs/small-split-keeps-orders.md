# A small split in a statement left orders in the old shares

**Found by** an outside test.

**How it showed.** A statement with an 11:10 split was taken for a dividend. A stop at 104 fired at the new price of 100.

**Cause.** A load saw a split only in a change of over 15%.

**Fix.** From 4% it sees one if the price has moved against the holders' shares, and most have not paid for the new ones.
A smaller one moves the price no more than a day does, and the stock could wait all day for a price beyond the border.
Options on the stock are left out of that sum, as a second outside test found that written calls hid the split.

**Test.** `Night.WrittenCallsDoNotHideASmallSplit`, `Night.ASmallSplitIsToldFromAPurchase`.

**Cost.** Such a stock waits for its new price, like any that has split.
