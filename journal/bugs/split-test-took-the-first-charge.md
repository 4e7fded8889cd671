# A test of a split took the first charge for the lasting one

**Found by** a run under the thread sanitizer on starved cores, once in 43.

**How it showed.** After a reverse split from 50 to 150, `ASplitLeavesLimitsAsTheyWereAndWaitsForTheFeed` saw a put charged 3,647, and not 460.

**Cause,** from reading. A gateway charges for the worst place between its own price and its shard's (`span_of`). The shard lifts the restriction when it has the new price, and a starved gateway can get that word first.
The figure fits a put that is valued at 50. Such an order is charged too much, never too little, and only while the gateway's prices lag. So the test was wrong to take the first approval.

**Fix.** The test waits for the right charge, for half of `gain_wait`. A charge that is too low, or a doubt that outlasts the lag, still fails it.

**Cost.** None.
