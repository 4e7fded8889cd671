# A new stock traded at its file's price before the feed had priced it

**Found by** a review.

**How it showed.** A stock that was imported or loaded while an own feed ran was charged, and its holders valued, at whatever the
file said, for as long as the feed left it out.

**Cause.** A feed checks that it has every price only at its start.

**Fix.** Where the firm has its own feed, a new stock or future is awaited until its first tick.

**Test.** `OwnParts.AnImportedStockWaitsUntilTheFeedHasPricedIt`, `Night.ANewStockAndItsHoldersWaitForTheFeedButItsFillsDoNot`.

**Cost.** It and its holders wait for the feed, or for `unrestrict`. `add_instruments` has a flag, which old records have as 0,
and an awaited price may have no border.
