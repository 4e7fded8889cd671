# Each client's own terms

## The problem

Only 1,024 accounts, desks and symbols could have controls, and those could only tighten the firm's. Every account had portfolio margin.
A broker needs the opposite: a low default, an agreement for each client, and cash accounts that can't borrow.
The options below were compared by reasoning. Only the chosen ones were built.

## Where the check finds an order's terms

| Option | Why, or why not |
| --- | --- |
| A wider table of slots, with a place in each account's line | Terms by product need a slot for each account and product. A file would change thousands of slots while the check reads them. |
| Resolve every account's terms when the file comes | One row for the firm then rewrites every account, on every gateway. |
| **Keep the rows, in pages that never change, and resolve for each order** | A change replaces one pointer, so a file is all or nothing. Only changed pages are sent. A firm with no rows pays one test of a flag and two loads of a version. |

The old controls became rows of a second layer, which holds only maximums. That deleted their table, and its bound.

"The most specific wins" has no answer when one row names the account and another the product. Letting the owner win would have
`trading = yes` for a client lift the firm's ban on one stock. So the stricter of the two holds.

## Buying power

| Option | Why, or why not |
| --- | --- |
| Raise the scan range to 100% for a cash account | Charges, scenarios and sheets are shared by all accounts. Hedges would net, and a fall would cancel the orders of a paid-up account. |
| A second budget of money, levelled like the first | It is the fastest, but needs its own recalls, repricing and recovery, for accounts that send few orders. |
| **Grant lots at a price, on request** | Position limits already escrow lots through failures. The ledger knows the holdings, and so which lots only close. It costs a round trip for each order, unless [idle cash](cash-at-hand.md) pays for it. |

Close-only and long-only are the same escrow with a bound of zero. A flag in the gateway would have let sixty gateways each close the position.

## A client with no equity

Turning the margin check off would need a branch in every path that values an account. The ledger adds a notional ten billion instead,
where it already adds deposits. A cap and a credit limit then work unchanged.

## Withdrawals

The guard counts positions, and not open orders. Orders that no longer fit are cancelled at no cost, and a client could otherwise keep
the firm from paying out by resting a bid. A cash account's bids do count, as nothing would cancel them.
