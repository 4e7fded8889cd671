# A capped account is refused orders for longer than it needs (open)

**Found by** the simulator. Neither case can overspend, and a cap is only the easiest way to them.

**How it shows.**

1. An account in deficit has a bid resting on one gateway. A fill on another shrinks its short. A bid 5% through the market, which fits, gets `budget_elsewhere` for over a second.
2. A cap leaves exactly the room that the holdings and open orders take. The account's orders then get `recalled` until one of those ends or a price moves. A sale of the holding passes.

**Cause.**

1. The fill shrinks the loan of slack, and the first gateway's weight no longer covers its order. That is a debt, which counts in every scenario, and so takes the little slack that
   the new bid needs where the price hardly moves. Weight goes to refused orders and not to debts, and an earmark is only of slack that a gateway has.
2. Charges round up, so the gateways hold a cent more than the room, and the account is stopped. The scenario that is full is no probe, and the exchanges' lists prove no excess, so nothing may be blocked.

**Tried.** Earmarking before the loan's bound changes [mended the other debts](bug-uneven-sales.md), but a loan that a fill shrinks can't wait for that. Nothing else was built.

**Test.** `KnownIssuesCaps.ADebtThatAFillLeavesRefusesNoOrderThatFits` and `AnAccountThatACapLeavesJustFullIsNotRecalledForEver`, which are expected to fail.
