# An approval over the true limit after a leader and a gateway died in a gap

**Found by** the simulator, in seed 3000114, one of 1,500 new ones. Real processes then showed it far larger: 57,158 over, on an account of 100,000.

**How it showed.** A shard's leader and a gateway with resting orders were killed together, and 1 ms later prices gapped by up to 8%. The new leader opened the account again. 237 ms after the gap
another gateway approved an order that took it 54.08 over its true limit of about 1,000. The leader stopped the account 10 ms later, in the turn in which it reclaimed the dead gateway.

**Cause.** A blind spot was taken to grow by a part of what its gateway holds. But orders grow by a part of their charges, and netting makes what is held far smaller.
The first guess, a fault in the counting of earmarks, was wrong. Seed 6004042, which went 9.30 over, was [another matter](option-bid-valued-above-its-price.md).

**Fix.** [Slopes](../unseen-orders.md).

**Test.** `BlindToOrders`, in place of the two seeds, which any change of a batch's size would reshuffle. The `hostile` workload. Three planted bugs.

**Cost.** See the same note.
