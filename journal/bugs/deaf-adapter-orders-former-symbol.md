# An adapter that missed a rename sent orders under the former symbol

**Found by** an outside test.

**How it showed.** An adapter was cut off from the ledgers. S was renamed, and another company imported as S. Seconds later an order for the first went to the venue as S.

**Cause.** An adapter refused orders for want of shard 0 only on a closed day, and a rename can come on an open one.

**Fix.** Refusing whenever shard 0 is silent would stop every venue at each of its failovers. So a gateway says ahead of each ping how many changes of names it knows, and an adapter that knows fewer gives no answer.

**Still open** for the half lease term in which the last answer holds, or a new gateway's first.

**Test.** `AfterARename.EachPingOfAnAdapterFollowsTheGatewaysTurns` has the gateway's side.

**Cost.** One more small message with each ping of an adapter, once any symbol has changed.
