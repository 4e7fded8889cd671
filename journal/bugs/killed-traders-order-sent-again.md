# A killed trader's waiting orders were sent after the kill

**Found by** an outside test.

**How it showed.** A gateway's link to its exchange dropped for 0.1 s, just as an order was approved. `kill trader --cancel` exited with 0, the link came back, and the order filled.

**Cause.** A gateway withdrew its unconfirmed orders only for a killed account or shard.

**Fix.** One test now also reads the trader in the order's labels, wherever the order waits: for the exchange, for its caller's save, or for a stricter answer.

**Test.** `Stale.AKilledTradersYoungOrderIsNotSentAgainAndAnothersIs`.

**Cost.** While a trader is killed, each change of the rules passes over the unconfirmed orders.
