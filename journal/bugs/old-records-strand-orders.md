# A FIX client heard no more of an order whose records were gone

**Found by** an outside test.

**How it showed.** After `archive --delete` with no archiver, or with the oldest packs moved away, a gateway restarted. Its good-till-cancelled orders
filled or were cancelled, and their client was never told.

**Cause.** Such an order is followed by a look-up, which said nothing without the approval's record.

**Fix.** The FIX store has the token, which stands in for a deleted approval once its gateway is reclaimed. A shard's journal is never deleted, so that
mends `archive --delete`.

**Then the packs.** They hold the shard's journal too, and any missing entry since the gateway's start silenced the look-up. Two things were wanted of those entries.
The exchange's list comes after the seal, so only a loss after the seal hides it, and by then the session knows that the order rested: its end is a `released` event.
The earlier fills were needed only to count from, so each fill now says what its order had filled before. Matching fills by their terms or their times was
considered, and either would sometimes tell a fill twice.

**Test.** `OldOrder.*`, `FixMissed.OnlyItsNewFillsAreToldOnceAnOrdersOldPacksAreMovedAway`.

**Cost.** If the moved packs hold a fill that the client never had, or the order's remaining fills are from an earlier release, the order waits until they are put back.
