# Cover outlasted a move of another name in its group

**Found by** a review.

**How it showed.** For 250 ms, an order could spend cover that was judged before another holding's figure moved.

**Cause.** A gateway watches only the order's own figures.

**Fix.** The ledger recalls unspent cover once another holding of the group has moved by `price_threshold`. A gateway whose shard's word is overdue spends none once any figure has moved so far since.

**Test.** `Cover.IsRecalledOnceAnotherNameOfItsGroupHasMoved` and `IsVoidOnceAnotherNameHasMovedWhileNoLedgerIsHeard`.

**Cost.** A retry. With ledgers over 40 ms away, cover is refused while any name moves fast.
