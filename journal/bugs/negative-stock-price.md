# `delist` and `correct` took a negative price for a stock

**Found by** an outside test.

**How it showed.** Both accepted a price that the feed and `split` refuse. A delisting can't be undone.

**Cause.** Neither checked the price's sign against the kind of instrument.

**Fix.** Both refuse a negative price for anything but a future, even with `--confirm`.

**Test.** `Days.AGiftOrASecondSplitNeedsConfirming`, `Days.ADelistingPaysOutAndAnEmptyAccountCanBeClosed`.

**Cost.** None.
