# A FIX client heard no more of an order whose records were gone (partly open)

**Found by** an outside test.

**How it showed.** After `archive --delete` with no archiver, or with the oldest packs moved away, a gateway restarted. Its good-till-cancelled orders
filled or were cancelled, and their client was never told.

**Cause.** Such an order is followed by a look-up, which said nothing without the approval's record.

**Fix.** The FIX store has the token, which stands in for a deleted approval once its gateway is reclaimed. A shard's journal is never deleted, so that
mends `archive --delete`.

**Still open.** Packs hold the shard's journal too. Without them, neither the order's earlier fills nor the exchange's list of what rested is known,
and the books keep only sums of adopted orders. A guess could tell of a fill twice, or call a live order cancelled. Putting the packs back mends it.

**Test.** `OldOrder.IsFollowedByItsTokenOnceItsApprovalIsDeleted`, and `OldOrder.IsFollowedOnceItsPacksAreMovedAway`, which is expected to fail.

**Cost.** None.
