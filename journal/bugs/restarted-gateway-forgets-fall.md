# A restarted gateway forgot a fall

**Found by** an outside test.

**How it showed.** Under a leader that had lost the relays, a restarted gateway approved 94,500 with a true room of 50,000.

**Cause.** It counted the moves since the leader's look from the opening prices, as it had no others from before its start.

**Fix.** `Moments` keeps the place in the feed from which it has seen every move. While a shard's look is from before that, no
order passes and the gateway is not ready. A gap in its prices and a restart of the feed count like a start.

**Test.** `StalePrices.ARestartedGatewayApprovesNothingOnALookFromBeforeItsStart`.

**Cost.** A round trip more before a gateway is ready. If the feed restarts while a shard has no leader, that shard's orders are
refused until it has one.
