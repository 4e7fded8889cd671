# Cover outlasted a move of another name in its group

**Found by** a review.

**How it showed.** For 250 ms, an order could spend cover that was judged before another holding's figure moved.

**Cause.** A gateway watches only the order's own figures.

**Fix.** The ledger recalls unspent cover once another holding of the group has moved by `price_threshold`.

**Test.** `Cover.IsRecalledOnceAnotherNameOfItsGroupHasMoved`.

**Cost.** A retry. A gateway that is cut off just then still keeps the cover for its 250 ms.
