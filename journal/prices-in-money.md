# Prices in money

## The problem

The first guard moved names in groups and cut budgets by steps. On days fitted to real markets it denied 75 to 90% of valid
orders, mostly as `price_move`, and one stock that gained 35% blocked 60% of the firm's orders for good. It asked how far
prices had moved. What matters is how much that has cost each account. That guard is in [experiments/covers](../experiments/covers/README.md).

## Options

| Design | Cost | Outcome |
| --- | --- | --- |
| Groups, covers and steps | Little CPU | Denies most of a real day. Replaced. |
| Each gateway values every account that it serves | Every gateway needs the holdings, and repeats the work 60 times | **Not built.** Agents are already short of CPU without it. It would keep a cut-off gateway exact. |
| The ledger values each account once, and gateways wait for its word | A gateway must know what to do without that word | Chosen. The fallback is the account's reach. |
| The ledger's guard with no fallback | None | Rejected on paper: a cut-off gateway would trade through a crash until its lease ended. |

So the two forms were not measured against each other. That comparison is still owed.

## The design, without a limit on CPU

The shipped nodes on simulated time, at a tenth of full size, one seed each. Valid orders denied, per million:

| Workload | Denied | Note |
| --- | --- | --- |
| `peak` | 1,269 | 99.87% of all orders are approved |
| `tight` | 2,191 | |
| `shock` | 5,922 | `shock_yield_1s` is 0.993 |
| `day`, seeds 6 and 7, on 12 gateways | about 14,000 | 30 to 80 were held for prices. Nearly all the rest had room on another gateway |

None had an approval over the true limit after 5 ms. So the guard itself is nearly free of denials. On a real machine it is
not, and the difference is time: a node that falls `price_grace` behind leaves tight accounts to their reach, which is
next to nothing.

## On 32 cores

One run each, at 60 gateways and 2M orders/s, on hosts that differed, so the rows show a direction and no more. Denied, per
million:

| Change | `peak` | `day`, seed 7 |
| --- | --- | --- |
| The first version | 86,296 | 57% of all orders refused |
| Looks by class, lazy quotes and alarms, and the lookout (1) | 10,936 | 415,640 |
| Tallies in floats, AVX2 loops, fewer looks (2) | 21,490 | 339,258 |
| Check threads on 8 cores (7 for `day`), not 12 | 9,563 | 306,801 |
| 5 shards and 9 check cores (for `day`: 6, 8, and 4 risk cores) | 2,274 | 244,191 |
| That `day` on 12 gateways | | 113,170 |

1. These went in together, and were not timed apart. That build also had the bug below, which made it value more often.
2. On a host where a check that does nothing was late nearly twice as often as in the row above.

What each was for:

- **Looks by class.** At first one odometer summed the worst mover's steps, and an account was reviewed when it had run past
  the account's leeway. Noise winds an odometer up, so roomy accounts were reviewed all the time. A class now keeps a snapshot
  of prices, and falls due on the distance from it.
- **The lookout.** Leaders still reviewed each account 180 times a second on a wild day, which would take 13 cores. Most looks
  now end at the account's drift, read from columns eight holdings at a time.
- **Options are quoted on demand**, and an open order is marked again only when the price leaves its range.
- **Floats** halve a tally. It keeps a bound on its own rounding, and is added up afresh when that passes 0.2%.
- **Five shards.** Three leaders were each at 1.0 core on `day`. Six were at 0.6 to 0.8.

## The word waited for the journal

We blamed the shared machine, so we gave each gateway its own. `day`, seed 7, then denied more, with agents under half a core.
One run each, denied per million:

| On 87 machines, where a save takes 12 ms | `day` | `peak` | `shock` with two power cuts |
| --- | --- | --- | --- |
| As above | 302,511 and 325,622 | 27,500 | 70,659 and 76,853 |
| With 12 shards, not 6 | 269,823 | | |
| With `price_grace` at 100 ms, not 20 | 90,893 | | |
| With stops and the word sent ahead of the journal, on other machines | 250,485 | 11,471 | 50,381 |

Stops and the word on prices travelled in the same updates as grants, and an update leaves only once the journal has saved it.
A longer grace hides that, but lets a cut-off gateway trade on older prices, so it stays at 20 ms. Sending them ahead also made
stops quicker: approvals over the true limit after 5 ms fell from 141 to 23 on `day`, and from 238 to 56 in the shock.

On one machine, with three seeds run alternately, it cut the median of orders held for prices from 25,027 to 5,766 at `peak`, from
1.07M to 0.78M in `shock` and from 4.4M to 2.8M on `day`. One of the three days got worse.

It did less for denials than the longer grace, so the wait was only part of the delay. Leaders are still 80 to 90% busy on
`day`, and a leader stops vouching when a save takes over 20 ms, which more than 1% do there. We have not told these apart. On
`day`, up to 439 approvals in a run were over the true limit, some seconds after the tick (4 s, 8 s, and 17 s with the longer grace). Those are not traced.

## The roofline

| Work on `day`, seed 7 | Measured | Floor |
| --- | --- | --- |
| 60 agents | 8.2 cores, about 4 us an order | |
| Of that, taking in prices and marking orders again | about 2 cores | 60 x 900,000 ticks/s at 5 ns each is 0.3 cores |
| Of that, tallies | about 0.9 cores | Two adds an order of 256 floats, at 32 AVX2 steps of 4 cycles, are 0.2 cores |
| Six leaders | 4.4 cores, of which drift 0.7 and valuations 0.6 | |

The floors are estimates for data in the cache. We are five to seven times above them, and the profile is flat: no function
takes more than 7% of the agents' time, and many of the top ones are prefetches. Sixty agents that take turns on a few cores
evict each other's tables. Bursts are what hurt: on 12 gateways the agents averaged 0.4 cores each, and 8% of orders were
still held for prices.

## Failures and wrong guesses

- We took the hard part to be the bound. It is the delay: the same code denies 50 per million for prices on simulated time,
  and 140,000 on a full machine.
- When the slopes were split into the run's holdings and the rest, the run's went into the wrong list, so that their gains
  became room. It was timed before it was simulated. One bench run had 14 overspends, and the simulator then failed 16 seeds of 750.
- A new leader counted a silent gateway's rise from its own first prices, and so forgot a gap that came before it. The check
  from outside caught an approval 19,000 over a limit of 130,000, with a gateway and a leader paused across a 5% rise. The
  books now keep the prices that the rise is counted from.
- We tried assuming that prices move one scan range a second while an agent is held up, not four. That trades safety for
  denials, and a test caught it. It is four.
- Starting to count by scenario at 16 times the free budget, not 6, refused the second side of a quote once. It is 10.

## What is left

- A gateway that has no word from its shard judges by the worst of all 8,000 names. Its own valuation of the few tight accounts
  that it serves would remove most of what is held for prices.
- While an agent is held up, the check sees no prices. Between 5 ms and `price_grace` it can approve over the true limit.
- A gateway counts as silent only after 250 ms, because a quiet one speaks only every 100 ms. If its reports named the place in
  the feed that they cover, the ledger could allow for its rise at once.
- A name that has stopped ticking is charged at its last price.
