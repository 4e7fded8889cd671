# A FIX cancel behind a fresh order held up its session for a sync

**Found by** an outside test.

**How it showed.** After 1,000 orders that were each followed by their cancel, another cancel took over 2 s.

**Cause.** Any request about an order that waited for the disk stopped the session's input, so each batch had one order.

**Fix.** A cancel or mass cancel never waits. It is noted on the order, and goes out with its approval. A replace or
status request right behind its own order still waits for that sync.

**Test.** `FixDisk.NoCancelWaitsForTheDisk`.

**Cost.** None.
