# A position from before a correction cancelled a sound reduce-only order

**Found by** an outside test. It came with [the exchange's guard](reduce-only-opens-a-short.md).

**How it showed.** An exchange was paused while corrections took a holding from 1,000 to 3,000. A second reduce-only sale of 1,000 was
approved. On waking, the exchange read the gateway's link first, and cancelled it. An ordinary sale that came so cancelled the reduce-only order behind it.

**Cause.** The exchange keeps a position current with its own fills. A correction, a move, an exercise or a load reaches it only in the ledger's word,
which an order that counts on it can overtake.

**Fix.** Each of those makes an edition. The ledger's word names its edition, and is given again at once for a new one. A gateway names its own ahead of each batch of
orders, for as long as an older word could be believed. The exchange judges by no position of an earlier edition.

Times can't do this: the position that a right was granted on is always older than its order. Believing a position only while the ledger is heard would
drop the guard in every failover.

**Test.** `ReduceOnlyAfterACorrection.*`.

**Cost.** Where a gateway's order overtakes the ledger's word of any correction, only the ledger's trim guards reduce-only orders until that word comes. One new message, for 2 s after
an edition. Nothing in the check.
