# Trading through a price shock

After a 5% fall no account's run is current, and recomputing them all on 8 cores takes 12 minutes.
Something must say, within milliseconds, who may still trade.

Real runs on a shared machine were too noisy to compare options, so `experiments/storms` plays the
bench's own workload through the shipped nodes on simulated time, and gives it to the same audit.
Figures here are from it unless they say otherwise: 12,000 accounts, 12 gateways, 300,000 orders/s.
CPU times are real, from an AMD EPYC virtual machine, with caches that all simulated nodes share.

## Three answers

| Past the threshold | `shock_yield_1s` | Worst 100 ms | Approvals above the true limit | Violations |
| --- | --- | --- | --- | --- |
| Revoke all (`--cover revoke`) | 0.0002 | 0 | 0 | 0 |
| Keep half of the limit (`keep-50`) | 0.921 | 0.876 | 27,198 | 11,655 |
| Keep a tenth (`keep-10`) | 0.447 | 0.408 | 7,444 | 3,530 |
| Precomputed bounds | 0.974 | 0.906 | 0 | 0 |

Yield in each 100 ms. The fall takes the first window:

| From, in ms | -100 | 0 | 100 | 200 | 400 | 900 | 1,400 | 1,900 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Revoke all | 0.99 | 0.40 | 0 | 0 | 0 | 0 | 0.13 | 0.30 |
| Keep half | 0.99 | 0.88 | 0.94 | 0.96 | 0.94 | 0.89 | 0.93 | 0.98 |
| Keep a tenth | 0.99 | 0.62 | 0.47 | 0.46 | 0.46 | 0.42 | 0.56 | 0.65 |
| Bounds | 0.99 | 0.91 | 0.96 | 0.99 | 0.99 | 0.98 | 1.00 | 1.00 |

No flat haircut is safe, because the most leveraged accounts have no limit left at all. The bounds
are both safer and more generous than either haircut, so they ship.

## Getting the bounds to work

With 60 gateways and 1M orders/s. The last two rows are from runs of 1.5 s and the others of 3 s, and
the split policy also changed between the first two, so read the differences loosely.

| Version | `shock_yield_1s` | Worst 100 ms | Ledger's longest turn | Its 30th longest | A node's CPU in the fall |
| --- | --- | --- | --- | --- | --- |
| Review every account at each step | 0.947 | 0.755 | 15.3 ms | 8.6 ms | 822 ms |
| Narrow covers at once, review at leisure | 0.964 | 0.796 | 7.4 ms | 4.7 ms | 941 ms |
| And hold the reference prices | 0.961 | 0.790 | 5.9 ms | 3.4 ms | 199 ms |
| And let covers lean | 0.967 | 0.835 | 6.2 ms | 3.2 ms | 208 ms |

**Following prices closely was the wrong idea.** The plan was to move the reference prices every
0.2%, so that narrow covers would last. Sorting the missed orders by the room that their account
really had showed that most of those refused with `price_move` had twice their exposure or more.
The cause is that prices don't fall together. Of 3,000 names, most tick a few tens of times a second,
so during the fall some name is always jumping by the whole move so far. Every group was breached
nearly all the time, and the sum of the steps' largest moves, which bounds count as distance, ran far
ahead of the market. Faster reviews could not help. Finer groups would not either: a busy account
holds many such names itself.

So the ledger now holds the reference prices while names jump, and widens covers around them once.

**That cut the work by three quarters, and gained no yield.** A trace of the accounts that were still
stopped showed that three of the five were short, and would end the fall with about twice their limit
or more. A cover of 6% either way charged them for a rise that was not happening. Covers now lean:
during a hold they are good for only 1% against the fall, and gateways enforce that.

**One cut-off gateway froze every account's budget.** Leasing more under a narrower cover waited until
all gateways had confirmed it or outlived their lease. After a hold that is nearly every account.
With a gateway cut off and a leader killed, `shock_yield_1s` was 0.731. The ledger now stops waiting
for a gateway once it has stopped renewing it, after 250 ms, which gave 0.818. The cut-off gateway's
own orders are about a ninth of the flow, and are lost either way. This departs from treating a
narrower cover exactly like a lower limit, but keeps the promise, which gives such a gateway one lease.
A run's limit still waits for everyone.

## Soundness

`tests/ledger/bounds_test.cpp` takes 36,000 seeded accounts through trades, steps, holds, sweeps and
reviews, spends all that the policy allows, and compares the worst loss of every order and fill with
the full model's limit at corners of the cover. Six planted bugs each fail it: the median staleness
for the largest, no rises of orders, none of fills, no allowance for unswept moves, none for fills
within the cover, and a reach that steps don't use up.

Reading the first version found four holes, now closed:

- Once a silent gateway's lease ended, its orders stopped going stale, until it was reclaimed. Before
  that, its lag was charged to the orders on all gateways. Now it is charged for what it holds.
- An order that filled left the gateway's count of rises up to 500 ms before it entered the ledger's.
- A closed position still counted in the run's bound, gains and all.
- Inside the threshold, the staleness that is tolerated came from the firm's smallest scan range. One
  instrument at 0.01 would have let charges triple unnoticed. It now comes from the median.

It was also too harsh twice. A fill that the move had made cheaper gave no credit, although it can't
be cancelled. And the bound was cut to the run's limit before stale charges came off it, so an account
that gained from the move still lost room.

## What soundness costs

Budget may be spent on any instrument, so it is discounted as if all went to the one with the smallest
scan range, on the side that loses. Real flow is spread over instruments and both sides. Assuming that
instead (half the median staleness) gives:

| `shock_yield_1s`, worst 100 ms | Market | Drift | Second leg |
| --- | --- | --- | --- |
| Worst case, as shipped | 0.975, 0.904 | 0.907, 0.825 | 0.948, 0.800 |
| Typical case | 0.982, 0.946 | 0.953, 0.915 | 0.970, 0.903 |

The audit found nothing wrong with the second row, since it counts orders at their original charges.
But it is a guess about clients and not a bound, so it was left out. Gateways that booked the rise of
their own orders as debt would make it safe. That is the next thing to build.

## Still short

- Drift, a second leg and a rebound miss one or both of the targets (0.95 and 0.80). In a rebound the
  references are held at the bottom, so accounts that come back to life wait for the hold to end.
- A turn of the ledger was meant to stay under 1.5 ms. In the fall the 30th longest is 1.1 ms with 12
  gateways, but 3.6 ms with 60 at 2M orders/s. That run also had one turn of 95 ms, which was not traced.
- One name that falls 20% in 100 ms is not held, and its holders are reviewed at every step: 300 ms of
  CPU in those 100 ms. On a real, busy machine that window's yield was 0.65.
- With `--jitter 0.001` the most widely held name left the 32% grid, and the yield fell from about 0.92
  to about 0.3. Even a small holding beyond the grid stops its account until a run.
- Raising the share of accounts on wide covers (ample budget from 6 to 1.5 large orders for each
  gateway) changed nothing on simulated time: the worst 100 ms was 0.888 and 0.889. It was set to 2 all the same, because a
  wide cover is what lasts when a real ledger falls behind. That benefit is not measured.
