# In a deficit, an amend moved a passive bid up to the market

**Found by** an outside test's record, and shown in the simulator.

**How it showed.** An account in deficit that had opted out of the cancelling amended a bid from 90 to a cent below the market's 100. That was approved, though the same order, sent anew, was blocked.

**Cause.** A passive order is charged as if it were at the market, and an amend pays only for what it adds. So exposure stayed the same, but an order that
could still have been cancelled became a trade, which deepened the positions' own deficit.

**Fix.** While the ledger says that the account is full or in deficit, an amend to a worse price passes only if the whole order loses just where slack is lent.
Reduce-only orders are as before.

**Test.** `NewDeficit.MovesNoPassiveOrderToTheMarketButOneThatCloses`.

**Cost.** An embedded caller that gives no `Standing` doesn't tell the old price. Its amend of such an order then passes only if it is to fewer lots, at whatever price it is charged nothing for.
Under a model without scenarios, an unmarked sale that rests on budget must be cancelled and sent anew.
