# Two `up`s at once left the cluster down

**Found by** an outside test.

**How it showed.** Each started every node. Some of each one's children found their locks taken, so both failed, and both stopped the rest.

**Cause.** Nothing covered the time between looking for a node's lock and its child taking it.

**Fix.** One `up` at a time looks and starts, and keeps its turn until its children hold their locks.

**Test.** `Commands.TwoUpsAtOnceBothSucceed`.

**Cost.** None.
