# What-if, and the largest order that fits

## The problem

What-if ran the model on the changed portfolio, and took today's exposure off the limit as one number. Open orders lose in
some scenarios only, so that was wrong both ways. With 100,000 of equity and a range of 15%:

| Account | Asked | It said | After the real fill |
| --- | --- | --- | --- |
| Holds 6,000 at 100, and offers them all | sell 6,000 | 97,501 | 10,000 |
| Bids for 6,000 at 100 | sell 4,000 | -51,544 | 40,000 |

With `--move`, open orders kept the need that they had before the move.

## Where the orders come from

| Option | Why not |
| --- | --- |
| The leader's four probes | They can't be valued at other prices, and miss the other 252 scenarios. |
| The exchanges' lists, as for a deficit | They lack orders that went over a caller's own connection, and pending amends. |
| Each gateway's claims (chosen) | One more message. A silent gateway counts with all that it holds, and the answer says so. |

## Where it is worked out

The leader gives its present room in every scenario, and the asker does the rest in `ledger::Outlook`, with the leader's `Room` and the
gateways' `model/lot.h`. Doing it all in the leader was rejected without a trial: it would value up to 65,536 orders for each gateway while
budgets wait, and its prices can't be moved without being taken for a jump.

## One number or two

The first guess was that one largest order would do. The upper half held at once: in 300 seeds of 30 orders each, on three gateways with holdings,
open orders and fills, one lot more was never approved. But an order that has room is not always served, since budget and weight are moved by rules of thumb.

| Rule for what is sure to pass | Seeds of 300 in which such an order was refused after 2 s |
| --- | --- |
| Money that other gateways' orders leave, and slack beside theirs, less 3.8% | 156 |
| The same, with no slack while any order is open | 44 |
| Also only the money that no loan is in the way of, and 88% of it beside slack (chosen) | 0, and 0 of 600 further seeds |

The three causes: weight is moved by the probes alone; it is moved only if that saves a tenth of an order's cost; and a loan that open orders rest on
can take money's room. So what-if gives both numbers. They are the same, to the lot, for an account with no slack whose orders lose in the same scenario.
The lower one follows the allocation's rules, and is tested rather than proved. `SeededWhatIf` fails if those rules drift from it.
