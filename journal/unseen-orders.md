# A bound on unseen orders that netting can't shrink

## The problem

What a move adds to an unheard gateway's orders was taken as a stretch times what that gateway holds. But a stretch is a part of the orders' charges, and counting by scenario
gives most of those back. Far puts on a paused gateway let another approve 57,158 beyond the room of an account of 100,000, after a fall of 8%. A bid and an offer in two stocks
did the like when their names parted. Generated days never showed it, and one seed in 1,500 went 54 over.

## Options

| Option | Result |
| --- | --- |
| Never give a far option's padding back | Not built. It needs no message, but a writer would be held to charges that are many times its margin, for good. |
| Take every option to move like its underlying | Not built. That is up to 100 times a far option's charge. |
| An option's charge leaves the budget only once the ledger has noted it | Built first. It was safe, but refused every netted option order at its first try, which failed eight tests. |
| Sum slopes by way, let budget and slack stand for them, and note only the excess | Chosen. Those tests pass as they are, as a hedge rests on slack that the bound counts anyway. |

## Wrong guesses

- **An option's charge is its slope.** That holds only in its worst cell, and netting rests on the others. A test of 150,000 seeded orders found sales up to 13% steeper in a
  cell of low volatility, and then 11% steeper at a middle price level. A bid is steepest where it begins to lose. Both are now taken from the cells themselves.
- **Two sums will do.** With sums only for a fall and a rise, a volatility's stretch had to count twice, for every account. Two tests of a flickering volatility then saw denials in an
  account with stocks alone. A third sum, of options' charges, ended that.

## Races

- The check takes a whole charge before the agent sees the order. So an order is either paid in full, or was set against the gaps of its slopes, under the same version as the other gaps.
- A slope only keeps money from going back, and makes no debt. When slack is cut or a fill returns money, the same report asks for the note, so the ledger never sees the one without the other.
- What is asked, noted and returned are running totals. An answer that crosses a return brings nothing back.
- A check may have just leant on a note that goes back. The report then shows the Board's debt, as it does for slack.
- A cut-off gateway relies on its terms. So a note is answered only once all terms that may be out allow for it, and never before a new leader's first terms are confirmed.

## What it ends, and what it costs

On simulated time, with `experiment_storms`, one run each. `hostile` had 200 accounts, 4 gateways and 200,000 orders in 10 s.

| `hostile` | Before | After |
| --- | --- | --- |
| Violations, seeds 1, 2 and 3 | 1,254; 1,030; 1,146 | 0; 0; 0 |
| Yield | 0.689; 0.690; 0.695 | 0.668; 0.677; 0.671 |

Seeds 4 to 9 had no violation either, nor had 13 to 15 with ledgers that stall for 85 ms at a time.

| Valid orders denied per million, 6 gateways | Before | After |
| --- | --- | --- |
| `shock`, 60,000 orders/s, 2,400 accounts | 3,790 | 3,657 |
| The same with `--faults` | 158,534 | 165,766 |
| `full`, seed 3, 40,000 orders/s, 1,200 accounts | 7,245 | 7,489 |
| `day`, seed 3, as `shock`, with agents that stall for 30 ms | 126,464 | 133,519 |

An option order that is counted by scenario is priced once or twice more, by the check and by the agent. That was not timed.

An order is still refused at its first try if the budget lacks its charge and its slope is beyond the gateway's slack, as for the second leg of a strangle in a full account.

## An allowance with no bound

A stopped account that had a noted slope, but no loan of slack, was given what was left "where slack is lent", which is then infinite. The undefined-behaviour sanitizer found it,
in seven test programs. Such an account now has no allowance.
