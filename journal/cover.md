# Selling under a model that adds up its underlyings

SPAN and portfolio margin add up a worst case for each group of underlyings. Under such a model, an account with 1,000 shares and a
deficit of 2,640 was blocked from selling them, though the sale would have left it 9,000 of room. Gateways count in 256 scenarios that
all accounts share, and `n` groups have 27 to the power of `n`.

| Option | Against it |
| --- | --- |
| A family of scenarios for each group, with all others at their worst | An order must fit every scenario, so a sale still loses its whole charge in the other groups' families. |
| The same, with all others still | Slack is then right, but the same free money can be spent once in each family. |
| A map of scenarios for each account, about one group at a time | Resting sales in any other group become debts, and the check's tally depends on the account. |
| A tally for each group in the gateway | The check's work would grow with an account's holdings. |
| Let reduce-only orders pass | Closing one leg of a hedge can raise the margin, and a bad price can cost more than the sale frees. |
| **The ledger judges the order, and lends a right that stands in for budget** | A round trip for each such order. |

None of the losers was built. The right is escrowed like the right to close, so leases, failover and adoption already cover it. The
check tests for it only after a refusal. Its worst price is journalled as a second stake, since a new leader that had to wait for a
gateway to tell it would have to stop the account. Neither that nor the groups' slack changed a stored layout.

Cover is granted only for an order that takes no room at all. Charging the rest of one that takes a little would need a recall of budget,
and such an order can be split.

## A model that gives only a limit

Asking about each order alone is unsound: with a long of 200 against a short of 150, either half of the long can be sold with no rise in
margin, but not both. Every subset must hold, and by convexity the corners suffice. An order that frees all that it could need alone may be left out
of the corners, by the bound that the model keeps to anyway. So an unhedged portfolio costs one more question however many orders are open.
The answers become slack for each instrument, and from there on both kinds of model share all code.

## Stops

A reduce-only stop was charged for the way from the market to its stop. An account with 500 of room and a short of 1,000 at 100 could place
a stop at 105, but none at 115. That way is the position's loss, and is lost with the order or without, so now only what the order pays beyond its stop counts.

## A run that hangs

With two workers, one portfolio that hung the model kept another account from a run for 42 s: after 15 s the job was taken for slow, and hung
the second worker too. A shorter `risk.timeout` would fail portfolios that are only large. Setting the run aside keeps the timeout, and the
other account now waits 0.1 s, or at most 2 s if the hang has just begun.

## How it is tested

`tests/own_parts/groups_test.cpp` holds the room against the example program, for seeded portfolios with fills, moves and any part of the covered
orders filled. `tests/simulation/cover_test.cpp` trades at random through a crash, at still prices, and no run may find a deficit deepened.

The live liquidation found one fault. From a fill's booking until its gateway's report, the lots count both as filled and as covered. That was
kept from proving a deficit, but not from proving the account full, so an account with room was blocked. Their cost is now doubt, which only refuses.
