# A new leader forgot a deficit that a run had found

**Found by** an outside test.

**How it showed.** A stock fell 4%, and a run found a bidder in deficit. The leader was killed during the 5 s that cancels wait. The bid stayed, and filled 22 s later.

**Cause.** Prices count against orders only after a run or in a deficit, and both facts were in the leader's memory alone. Its successor excused the prices and
waited for another run, behind 600 other holders.

**Fix.** The shard journals when prices come to count against an account that is beyond its room, and when that ends. A new leader judges it as after a run.

**Test.** `DeficitProof.OneThatARunHasFoundOutlivesItsLeader`.

**Cost.** A new shard record, `SuspicionNoted`, twice for each run of such an account, and a new end to the checkpoint.
