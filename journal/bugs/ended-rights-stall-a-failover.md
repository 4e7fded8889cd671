# Rights of orders that had long ended stalled a failover

**Found by** an outside test.

**How it showed.** Under a position limit, a gateway sent 800,000 orders, each in another account, instrument or side, and none stayed open. A failover then took 2 s.
After 1,600,000 the gateway's first report was too large to send, and it was given up.

**Cause.** A new session began with the totals of every right that the incarnation had ever had, and the leader sent them all back.

**Fix.** Each side names only the rights that it takes to be held. If the leader names one that the gateway has given back, the gateway says so again.

**What is left.** Both sides still keep those totals in memory, and checkpoints have them, until the incarnation ends.

**Test.** `PositionLimit.ANewLeaderAndAGatewaySayNothingOfRightsThatHaveEnded`, `PositionLimit.ARightComesBackThoughTheLeaderThatWasToldIsLost`.

**Cost.** A right that was given back during a failover is free one round trip later.
