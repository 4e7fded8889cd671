# Counting by scenario

## The problem

Release 4b40c14 added up each order's worst loss by itself. A full account that was long 10,000 shares could not sell 900.
Protective puts, covered calls and flips were blocked, two-sided quotes got 329 of 600 approved where all fit, and round trips
that left no position were 64% blocked. Our audit could not see this, as it judged by the same charges
([audit-by-scenario](audit-by-scenario.md)).

## Options

Each row adds to the one above. The shipped nodes ran on simulated time, with a tenth of the accounts and orders, 12 gateways,
50,000 ticks/s, 6 s and seed 21, at `bbd8623`. The first two rows have the later parts cut out: an early return in
`Limits::lend`, and for the first also in `Purses::take_pressed`. No run had a violation. Valid orders denied, per million:

| Design | `peak` | `tight` | What it costs |
| --- | --- | --- | --- |
| Fills net at the ledger, and gateways add up charges | 3,124 | 14,359 | A table of room for each account at the ledger. Nothing at the check. |
| Gateways also count open orders by scenario | 1,042 | 3,973 | A second try at the check when the first fails. Two table adds an order at the agent, and 1 KiB, for pressed accounts only. |
| The ledger also lends slack, by weight | **731** | **1,834** | 256 bytes to each gateway for each loan, and a second thing to recall. |

By itself, counting at the gateway divides denials by 3 to 3.6, and slack by another 1.4 to 2.2. Only slack lets a full account
sell or hedge, so we took all three. The costs in time and messages were not measured row by row.

## Choices inside it

- **The first try stays one atomic subtraction.** The check takes the whole charge, and the agent gives back what scenarios
  spare. A check that kept the tally itself would need a lock between check threads. The price is that a burst counts in
  full until the agent's next tick.
- **A gateway's budget stays one number.** A budget for each scenario would be exact across gateways, but every grant and report
  would grow 256 times. With a weight on one shared table of slack, a move of budget is still two numbers.
- **Sums of maxima can't prove an account full.** So a `block` rests on four probe scenarios, in which use adds up exactly.
  Anything else is a refusal.
- **Tallies are kept only for pressed accounts.** Keeping them for all took more CPU than agents have on a shared machine.
- **Closable quantities are still escrowed**, for reduce-only orders alone. Scenarios keep an account within its limit, but can't
  promise that 60 gateways never sell more than it holds.

`spec/scenarios.pml` checks the rule in 10.5M states, and seven variants with a guard removed must fail.

## Failures and wrong guesses

All were found before release, by property tests against the full model or by the simulator.

- Fills on their way were matched by one total for each gateway. A fill that only the ledger had, from one exchange, then hid a
  fill that only the gateway had, from another: about 870 over the limit. Totals are now by exchange. The Spin model has one
  exchange, and so did not see it.
- A silent gateway's orders on slack use no budget, so we took them to have no rise. Other gateways kept approving after a takeover.
- Gains on unabsorbed fills bought room above a cap.
- An order that had been adopted from a dead gateway stayed in the room after it ended.
- In a deficit, amends could chase a falling price, each one passing by itself.
- The first version after an upgrade cancelled resting sales, because a version 1 run has no slack and so looked like a deficit.

## What is left

Nearly every remaining denial had its room on another gateway. A gateway that could ask within the order's deadline would
remove most of those. Slack is lent in 255 steps of the largest, so a full account may find none for closing a small holding.
