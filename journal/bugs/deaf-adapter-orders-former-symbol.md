# An adapter that missed a rename sent orders under the former symbol

**Found by** an outside test.

**How it showed.** An adapter was cut off from the ledgers. S was renamed, and another company imported as S. Seconds later an order for the first went to the venue as S.

**Cause.** An adapter refused orders for want of shard 0 only on a closed day, and a rename can come on an open one.

**Fix.** Refusing whenever shard 0 is silent would stop every venue at each of its failovers. So a gateway says ahead of each ping how many changes of names it knows, and an adapter that knows fewer gives no answer.

That left the half lease term in which the last answer holds, and a new gateway's first. So the gateway also says it as soon as it learns of a change, or that the node is an adapter. An adapter that is behind, and does not hear shard 0, rejects orders and amends.
One whose cut is under 0.5 s old does not, which is too short for a rename and an import.

**Then** an outside test showed that, with no fault, orders went under the former symbol for up to 0.1 s, until the adapter's next question. To reject those would fail sound orders in every other name. So it asks at once, and keeps gateways' requests back until the answer, for up to 0.2 s.
In the same window after an import, it rejected the new account's orders, so they wait likewise. An account's place that is used again is not covered.

**Test.** `AfterARename.EachPingOfAnAdapterFollowsTheGatewaysTurns` has the gateway's side, and `SymbolChangesHands.AnAdapterThatHasMissedItSendsOnlyCancelsUntilItHears` the adapter's, with `NameWait.*`.

**Cost.** One more small message with each ping of an adapter, once any symbol has changed. A cancel can wait 0.2 s at a rename or an import.
