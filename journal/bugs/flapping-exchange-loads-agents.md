# An exchange that kept falling silent took a quarter of the agents' time

**Found by** a profile of an overloaded run, in which the simulated exchanges were short of CPU.

**Cause.** At every change of the set of silent exchanges, a gateway listed its open orders there, with a pass over all of them for each shard.

**Fix.** One pass serves all shards. The next waits 4 us for each open order, so listing takes about a fortieth of the agent's time at most. With 50,000 open
orders, an exchange that comes back while another is still away gets orders up to 200 ms later. The last one to come back needs no list, and does not wait.

**Test.** `AbsentExchange.ExchangesThatGoOneByOneCostFewPassesForAllShardsTogether`.
