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

## Figures before lending

Runs of 20 s at 2M orders/s, with 60 gateways on one 32-core machine.

### Valid orders missed, per million

Commit `bbd8623`, run alternately with `564e30e`, which has release 4b40c14's counting and price guard under today's audit.
Each has its bench's own layout: 5 shards and 9 check cores, against 3 and 12. Medians and ranges of seeds 9101 to 9103, or for
`day` 9001 to 9003, on which nothing was tuned.

| Workload | Missed | Denied | Late | Late with an empty check | `564e30e`, missed | Denied | Late |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | **16,916** (12,546 to 18,249) | 991 | 15,946 | 7,141 | 25,543 (25,382 to 25,633) | 17,711 | 7,812 |
| `shock` | **40,171** (36,246 to 61,845) | 28,064 | 13,072 | 6,655 | 57,991 (57,311 to 59,357) | 51,336 | 7,048 |
| `day` | **151,918** (147,189 to 162,534) | 121,267 | 39,170 | 7,977 | 914,167 (881,702 to 941,363) | 913,562 | 6,993 |

- At `peak` nearly all that is missed is late, and twice as much is late as before. Seven check threads take turns on each core.
- On `day`, about 60% of the denied had their room on another gateway. Most of the rest were held for prices, because a shard
  or an agent was more than `price_grace` behind.

On a busier host, `8eb80b3`, which sends stops ahead of the journal, ran alternately with `bbd8623`, on the same seeds:

| Workload | Missed | Denied | Late | Late with an empty check | `bbd8623`, missed |
| --- | --- | --- | --- | --- | --- |
| `peak` | 15,675 (12,059 to 20,436) | 1,110 | 14,584 | 8,579 | 20,340 (15,650 to 33,298) |
| `shock` | 66,695 (60,863 to 67,352) | 43,280 | 25,749 | 10,207 | 66,483 (65,572 to 68,947) |
| `day` | 188,614 (181,682 to 269,011) | 160,433 | 53,189 | 9,733 | 219,306 (215,572 to 230,894) |

### Targets

From the runs of the first table.

| Figure | Workload | Target | Measured | `564e30e` | |
| --- | --- | --- | --- | --- | --- |
| Share of orders approved | `peak` | 99.85% | 99.89% (99.89 to 99.90) | 98.2% | met |
| `denied_valid_ppm` | `peak` | 1,500 | see above | | met |
| `denied_valid_ppm` | `day` | 2,000 | see above | | missed |
| `late_ppm` | all | twice the floor, plus 100 | 1.6 to 6.2 times the floor | | missed |
| `blocked_valid_ppm` | `shock`; `day` | 500 | 45 to 153; 0 to 49 | 18,668; 115,524 | met |
| `yield` | `peak`; `day` | 0.995; 0.99 | 0.998; 0.864 | 0.976; 0.087 | met; missed |
| `yield` in the worst 100 ms | `shock`; `day` | 0.80; 0.95 | 0.28; 0.48 | 0.68; 0.01 | missed |
| `shock_yield_1s` | `shock` | 0.99 | 0.68 (0.60 to 0.72) | 0.85 | missed |
| Approvals over the true limit after 5 ms | `shock`; `day` | 0 | 96 (78 to 359); 0 to 1 | 26 (10 to 80); 0 | missed |
| `check_ns` p50, p99, with cores shared | `peak` | | 341, 1,423 | 301, 935 | |
| `fill_lag_ms` p99 | `peak`; `day` | 50 | 7.5; 85 | 7.3; 47 | met; missed |

The second after a sudden shock is worse than it was. Most of its denials were held for prices.
[The journal](prices-in-money.md) has what is known of the causes, and the floors.

### Other workloads

One run each, at `bbd8623`, with seed 9101 or as given.

| Workload | Missed | Denied | Late | Late with an empty check | Also |
| --- | --- | --- | --- | --- | --- |
| `peak --gateways 12`, each check on its own core | 1,645 | 689 | 957 | 1,691 | `check_ns` is 221 at p50 and 731 at p99; the targets are 200 and 1,000 |
| `tight` | 13,209 | 4,109 | 9,162 | 6,598 | |
| `fragmentation` | 17,728 | 3,401 | 14,386 | 6,245 | `hot_account_yield` is 0.84; the target is 0.99 |
