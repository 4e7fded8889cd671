# Under a firm's own model, cover ignored paid orders, moves and jumps

**Found by** an outside test, on real processes.

**How it showed.** A holder offered its shares from its budget, withdrew its spare cash, and then sold 1,900 more with cover: 22,800 of margin on 12,100. Cover that was asked for before a fall
of 10% was spent after it. A sale at a print of 50 for 100 passed for nothing.

**Cause.** The ledger judged cover by the group's holdings alone, at the prices that it had. Paid orders count in money, which is sound only while that money fits the room.
The check then spent cover after its guards had said no.

**Fix.** There is no cover without fresh prices and a known room, while claims exceed the room, or at a jump. In a dispute or a guess, the order's price is set against the worse market.
A grant names the price, the volatility and the stop that it was judged under, and the check takes it only while those hold. Lots that are unspent are judged again with each ask.
Recalling cover at a move was not chosen, as it fails for a gateway that is cut off.

**Test.** `Cover.SpendsNoSlackThatAPaidOrderRestsOn`, `Cover.IsVoidOncePricesHaveMoved` and `Cover.IsNotGivenAtAJump`.

**Cost.** Retries in fast markets. An account whose paid orders no longer fit must cancel them before it can close with cover. A move of another member of the group voids cover only by stopping the account.
