# A FIX answer waited for two syncs

**Found by** a review of [the fix for power cuts](fix-power-cut.md), whose cost this was.

**How it showed.** An order over FIX was answered after milliseconds, and not within 50 us.

**Cause.** The order's ClOrdID was synced before the check, and the answer before it was sent. Without the first sync, a gateway that lost power would check a
resent order again. Without the second it would give one sequence number to two messages.

**Fix.** [Sessions are on the keepers](../fix-sessions-on-the-keepers.md). Numbers are reserved ahead, and it is the order's departure that waits for its ClOrdID to be saved.
This note once said that only memory that outlives a power cut could do without both syncs. That took it for granted that every answer must be remembered.

**Test.** `FixTakeover.AnAnswerWaitsForNoSync`.

**Cost.** An answer may be forgotten in a crash, and its order is then rejected. The order still waits for one save on its way to the exchange.
