# A stated volatility was called in force before the firm's feed had it

**Found by** an outside test, on real processes.

**How it showed.** Just after `risk-terms`, offers that needed 87,751 were approved for accounts of 62,334, at the feed's older volatility. And a volatility that the feed published just after the command was overwritten by the stated one.

**Cause.** Nodes go by a tick until the feed replaces it, which it does at its next poll of shard 0.

**Fix.** A feed's poll says which contracts it has, and shard 0 calls a revision in force only when each running feed has it. Having every node void the older tick was not chosen, as they would have to agree on which tick that is.

**Test.** `OwnFeeds`.

**Cost.** Under an own feed, a revision takes up to 200 ms longer. A feed that cannot reach shard 0 for 2 s is not waited for.
