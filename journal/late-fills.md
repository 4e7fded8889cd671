# Charging a fill whose order has ended

## The problem

A venue can fill an order after it has confirmed the cancel, or fill more than was asked. The gateway
had freed the charge and forgotten the order, so it ignored the report, while the ledger booked the
fill. In `LateFills` (30 orders, each with an extra fill), the gateways then had 31,732 to spend
where the books allowed 29,351.

A report carries a token, which has the unit charge but not the account.

## Options

| Option | Why not |
| --- | --- |
| Remember every token's account | It grows all day: 4 GB at a billion orders. |
| Put the account in the report | `Report` is public, and callers with their own connection don't pass one. |
| Keep ended orders in the table for a while | A second cache miss for every order, to remove it. |
| A ring of the latest tokens that ended | Chosen: one sequential 24-byte store, 12 MiB by default. |

Only the last was built. The ring is searched from its newest entry, where a late fill's order is.
A fill that is not in it ends the incarnation. The ledger then adopts that incarnation's orders from
the drop copies, which are whole. So a fill is either counted, or the budget that missed it is gone.

## A caller's own connection with no adapter

There the ledger never hears of a fill, and the gateway's restart forgets it. Passing reports on to
the ledger would not be enough: nobody could list or close the orders of a gateway that had died. So
such a gateway refuses until an exchange node says that it sees those connections.
