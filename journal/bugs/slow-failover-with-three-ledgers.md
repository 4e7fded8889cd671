# With three ledger nodes, a failover at peak load misses its time

**Open.** **Found by** `bench chaos`.

**How it shows.** [Performance](../../docs/performance.md#failover) has the times for ten seeds with the layout that `init` writes. No answer is wrong.
At `48f9187`, on another host and seeds 9801 to 9810, failovers took 496 to 1,005 ms and reclaims 1,711 to 2,969 ms.

**Cause.** Each of the three nodes leads a shard on its one thread. A successor is therefore busy with a storm of its own, and its takeover is a dozen long turns.

**Tried.** [Failover](../failover.md) has the work on those turns, which brought the same runs within 500 ms where each replica has a node. With three nodes it is not enough.
Two remedies remain. A thread for each shard needs a second way to address a replica. A default of nine nodes would move the shards of every cluster whose file leaves `ledgers` out,
and triple the processes of a small one. A firm at peak load should [set it](../../docs/operations.md).

**Test.** `KnownIssues.EachShardHasAStandbyThatLeadsNoOther` shows the cause. Only the bench shows the time.
