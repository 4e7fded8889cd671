# A fall did not count against a paused gateway's open orders

**Found by** an outside test.

**How it showed.** Bids rested through a paused gateway, and the stock fell 8%. A healthy gateway approved 17,000 too much on an account of 100,000.

**Cause.** Only a gateway reports what a move does to its open orders, and the shard took 250 ms to call it silent.

**Fix.** Reports say how far in the feed they have got, and the shard waits only `price_grace` for them. Other gateways allow for the rise until the
shard has settled it. See [the options](../one-bound-for-blindness.md#what-was-built).

**Test.** `OwnGuard.OpenOrdersElsewhereRiseUntilTheShardHasSettledThem`, `UnbookedFill.AnOrderMayBeAtAPriceThatCameAfterItsGatewayFellSilent`.

**Cost.** None while prices stand still, and [more refusals](../one-bound-for-blindness.md#what-it-costs) when they move. Nodes speak a new protocol.
