# The next month under the same symbol undid an expiry

**Found by** an outside test.

**How it showed.** Monday's statement listed February's options under the symbols of those that ended on Friday. A holder that it left out was not
exercised, and a good-till-cancelled offer stayed open in the new series. So it was with a front-month future.

**Cause.** What no terms matched was matched by symbol, even if it had expired. And only a new strike or size ended an instrument's orders.

**Fix.** A contract that is past its last day is never matched with one that trades. It expires under another symbol, and the files' one is new. An
expiry that moves on by five days or more before then ends the orders.

**Test.** `Night.ALaterMonthUnderTheSameSymbolDoesNotUndoAnExpiry`, `Days.ALastingOrderOutlivesNightsAndLoadsButNotItsContract`.

**Cost.** Such a symbol has a new id, which clients must look up, and takes a place of `additions_max` for two days.
