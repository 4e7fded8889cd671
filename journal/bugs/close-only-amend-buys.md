# A close-only account could move an old bid to the market

**Found by** an outside test.

**How it showed.** A holder of 1,000 had a bid for 5,000 at half the price, and was made close-only. It amended the bid to the market, and held 6,000.
The same went for a daily loss, `long-only`, a cash account's sales, a lowered position limit or locate, and a position that an outside trade had changed.

**Cause.** An amend needed the right to trade only for the lots that it added. The resting lots kept theirs, though the new terms would not grant it.

**Fix.** The ledger tells gateways of an *excess*: the lots by which the open orders on one side of an instrument pass the terms. An amend towards the market, or of a stop,
must take that many off, just as a cancel and a new order would have to. A gateway doubts each side that has open orders when terms or locates change, and asks at once.

Asking for each such amend was simpler, but a market maker at its position limit would have had a round trip for every new price. Going by the token's age fails too, as an amend away from the market gets a new token.

**Test.** `tests/gateway_core/excess_test.cpp`: eight restrictions against each kind of amend.

**Cost.** For a few milliseconds after such a change, an amend towards the market waits or is refused, as new orders are. The table of doubts takes 256 KiB.
