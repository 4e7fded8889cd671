# An order that never filled left no true record

**Seen.** Four of 4,000 seeds with an adapter failed as `lost_approval`, the first being 5000001141. An order left ahead of its save, its adapter and its gateway's machine were lost, and it ended unfilled.

**Wrong guess.** From the log alone: a successor has no use for an order that has ended with nothing. It does list such an order.

**Cause.** The venue had rejected it. A rejection has no lots open or filled, and it was the only report. So the order of 7 lots was recorded as one of 1.

**Fix.** A rejection gives its OrderQty.

**Test.** `Ahead.OneOfWhichTheVenueTellsOnlyItsRejectionIsListedWhole`.
