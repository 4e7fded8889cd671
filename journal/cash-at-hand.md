# Cash at hand

Every order of a cash or percentage account waited for the ledger to grant its lots at its price. That was chosen "for accounts that send few orders"
([client-terms.md](client-terms.md)), but most of a retail broker's accounts are of this kind. Through FIX they were 150 times slower than the goal, and at 33,000 orders a second most were denied.

## Options

| Option | Verdict |
| --- | --- |
| Stock lots in each name, as for position limits | A stock must be priced, and the first order in each name still waits. A hundred names would each tie up cash. |
| Lease all buying power | It depends on prices once the account borrows or is short, so every move would have to recall it. It needs a second price guard. |
| **Lease idle cash** | While an account has only long stocks and options, its buying power is at least its cash less its bids, at any prices. No move recalls it. |

The cash is one more right in the escrow of lots (`Right::cash`), so it has that escrow's journal, recall and recovery, and no stored format changed.
A gateway pays for a buy from it, and reports the lots as an overdraft no later than it gives the cash back. So the ledger may count a buy twice for a moment, but never misses one.
Each gateway that asks gets half of what no other has. Sales draw on an ordinary stock of lots, up to the holding.

What would end the state recalls the cash first: an order that needs more than is idle, a short sale, a future, a guarded withdrawal. A withdrawal that a bank has confirmed is booked at once, and recalls it afterwards.

## Figures

One FIX session sent orders for 200 accounts and 199 stocks, with `experiment_fix_load`. The whole cluster had four cores of a busy 32-core virtual machine, so only large ratios count.
These are three runs of 3 s each, in turn. Times are medians in us.

| | 10,000 a second | 33,000 a second | Denied at 33,000 |
| --- | --- | --- | --- |
| Cash accounts, before | 10,008; 5,945; 6,801 | 289,818; 319,663; 55,332 | 88, 72 and 95% |
| Cash accounts, now | 76; 60; 15 | 1,492; 31; 23 | None |
| Portfolio margin, now | 234; 22; 111 | 1,162; 29; 1,311 | None |

The 99th percentiles were 4 to 28 ms for both kinds of account. It has not been timed on quiet cores, nor with several gateways.

## Tests

The older seeds with terms did not catch `cash_lent_twice`: their client has random positions, and so seldom any cash at hand.
Seeds from 2,600,000,000 give it no positions, and trade at all gateways among faults and transfers. About one in twenty catches that bug. From 2,700,000,000 accounts also move between shards.
The recalls for a withdrawal have scripted tests (`CashAtHand`) but no planted bug.

## What still waits

An account's first order at a gateway; a buy that borrows, or is over what the gateway holds; any order of an account that is or may become short, or has futures; spreads; buys under a position limit until they have its lots.
