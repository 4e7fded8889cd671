# A clearer's arrays decide every order

A firm's model gave the limit, but orders were priced in 27 cells. A broker's trial showed what that costs. Under SPAN a sale of 199 futures was approved for
nothing, and left a deficit of 32,700. Under TIMS 1,000 far puts were charged 3,000, and left one of 16,500. Under VaR a hedge that cut the margin by a fifth was blocked.

## Who has the arrays

| Option | Verdict |
| --- | --- |
| Gateways count in the model's scenarios | Their 256 scenarios are the same for all accounts. A sum over groups, a rank and a spread charge are no maximum over any such set. |
| A column for each lot's least charge, and cover for the rest | Orders stay local. But a column that is missing or stale is an overspend, and a short index at +6% still needs cover that takes room. |
| Put each order to the program | Each subset of the open orders is another question, and neither VaR nor the spread charge is convex. |
| **The ledger has the arrays, and every order needs cover** | A round trip and a save for each order, as under buying power. |

Only the last was built. It changed no stored layout: a run keeps the arrays where it kept slack. A firm with another model pays one test of a flag in the check.

## The bound on open orders

With 100 long, a sale of 193 in the next month lowers the margin. A first sketch added the worst spread charge to the worst scan, and got 670,000 where the true worst is 630,000. A charge for each
lot gave 663,100. The charge is on the lesser of two sums, so each scenario is bounded once by each sum, with the charge inside the order's own loss. That gives exactly 193.

The first build mixed each side of an instrument as all or none. Three of the first thousand seeds failed: a close at a bad price was hidden by the gain of a larger close on another gateway, and
either can fill alone. Each side now has a third corner, the fewest lots that can bear all its cost.

## Cover that takes room

Such cover must not be spent beside budgets that the room no longer bears. The books take it at once, so the usual recall follows, and the gateway is told only when budgets and pledges fit again.
It is then spent only by a gateway that holds some budget and passes its price guard. So every rule that waits for the holders of budget covers it too.

Asking for that budget while the account was stopped made the ledger lend a millionth by scenario. Each later run then froze the account for a round trip. A stopped account now asks for none.

## The audit

It asks the model for arrays, and shares no arithmetic with the ledger: it values whole portfolios, with each mix of the orders. One seed in a thousand failed on a bid that was 0.16% above the market,
which had moved since its cover was judged. That is within what cover is documented to allow, so the audit allows for that drift, up to the threshold.

## What is left

- No order is answered by its gateway alone, and neither the wait nor a shard's rate has been timed. Cover could be stocked, as the right to trade is.
- No planted bug shows the need for the guard on cover that takes room, or for its wait. Without the guard 200 seeds passed, as a stop or an unheard move also voids cover.
- Only the seeds are audited. `bench` has no own model.
- The seeds don't check that deficits are found under arrays. `UnderAClearer` has one case.
- No seed moves accounts under arrays. With that switched on for a trial, 120 passed.
