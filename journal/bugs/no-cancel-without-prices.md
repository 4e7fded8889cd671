# A gateway that started without prices took no login

**Found by** an outside test.

**How it showed.** While the feed was down, nothing could be cancelled through it.

**Cause.** A login waited until the gateway could approve orders.

**Fix.** After its first second, its leases are enough.

**Test.** `Embedding.AGatewayThatStartsWithoutPricesTakesCancels`.

**Cost.** None.
