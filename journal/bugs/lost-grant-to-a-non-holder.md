# A right that was granted just before a failover stayed out for good

**Found by** two of the first thousand seeds under a clearer's arrays, as `leaked_budget`.

**Cause.** On a large shard, a new leader repeats its grants only to an account's holders, and took those from the budgets. A gateway that had no budget, and had never heard of its grant, was not one.

**Fix.** A gateway that the books show with any right is a holder too.

**Test.** `headroom simulate --seed 3000000791` showed it.
