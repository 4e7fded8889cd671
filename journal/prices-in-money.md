# Prices in money

## The problem

The first guard moved names in groups and cut budgets by steps. On days fitted to real markets it denied 75 to 90% of valid
orders, mostly as `price_move`, and one stock that gained 35% blocked 60% of the firm's orders for good. It asked how far
prices had moved. What matters is how much that has cost each account. That guard is in [experiments/covers](../experiments/covers/README.md).

## Options

| Design | Cost | Outcome |
| --- | --- | --- |
| Groups, covers and steps | Little CPU | Denies most of a real day. Replaced. |
| The ledger values each account once, and gateways wait for its word | A gateway must know what to do without that word. It had a *reach*: how far the worst mover could go against everything | Built first. The next three sections are about it. |
| Each gateway prices a move by the account's holdings | Every gateway needs the holdings | Alone, it denies about 14 times as many for prices as both do, while all is well. |
| Both | 7% of the agents' time | Chosen. See [the gateway's own guard](#the-gateways-own-guard). |
| The ledger's guard with no fallback | None | Rejected on paper: a cut-off gateway would trade through a crash until its lease ended. |

## The ledger's guard, without a limit on CPU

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
`day`, up to 439 approvals in a run were over the true limit, some by seconds.

## Late approvals, traced

One `day` (seed 3) on an overloaded machine had 246 approvals over the true limit later than 5 ms, and one `shock` had 38.

| Kind | How we knew | What we did |
| --- | --- | --- |
| Seconds late (2 of the 246) | Each was a sale by an account in deficit, just after another sale had filled and made the deficit shallower. The audit had counted from when the deficit began. | The audit counts from the fill. 8.5 s became 0.7 ms, and 4.5 s became 18 ms. |
| A starved agent at the opening gap (about 210) | They came in runs on a few gateways, 0.22 to 0.26 s into the day. | The check assumes a gap while the agent is held up. A turn takes 512 records, not 16,384. |
| A late leader | One account, on many gateways at once, 6 to 35 ms into the fall. | The gateway's own guard. |

We first guessed that a tick had changed the deficit's shape. Valued at every price of the 256 ms before, both orders still deepened it.

## The gateway's own guard

[The three forms](../experiments/price_guards/README.md) on simulated time, with 12 gateways, one seed each and builds that differ in small tunings. The figures are valid orders
denied as `price_move`, of about 0.85M in a shock and 1.2M on `day`. In brackets are approvals over the true limit after 5 ms, if any.

| Case | Ledger alone | Gateways alone | Both |
| --- | --- | --- | --- |
| `shock` | 577 | 8,362 | 562 |
| `day` | 494 | 30,955 | 2,378 |
| `shock`, ledgers stalled half of the time | 41,013 | 9,153 | 5,715 |
| The same with a sector's gap | 33,558 (6) | 3,291 | 3,121 |
| The same with a second leg | 50,511 (1) | 24,906 | 12,307 |
| `day`, ledgers stalled | 219,157 | 36,776 (4) | 59,022 |
| `shock`, a gateway cut off and a leader killed | 33,842 | 19,039 | 26,957 |
| `shock`, agents stalled a fifth of the time | 606 (1) | | 7,330 |
| `day`, agents stalled | 879 (1) | | 34,510 |

With stalled ledgers `shock_yield_1s` rose from 0.927 to 0.976, and a cut-off gateway stops within 5 ms, not 30. The last two rows
are the price of safety: a starved agent's gateway refuses leveraged accounts sooner. In the row with faults, the ledger makes most of the
denials, as it allows for the cut-off gateway's orders. None of this has been timed on a quiet machine at full size.

The check does the sum, not the agent: it needs it for 2% of `day`'s orders, or 12% with stalled ledgers, and an agent would do it for
every account at every tick. At that rate a cache of results had nothing to save. The sum starts from the shard's last look, and not from
the sheet's own prices, so a sheet goes stale only by fills.

What each choice gains by itself, in the same counts:

| Choice | Case | Denied |
| --- | --- | --- |
| What rises elsewhere once the word is overdue: all budgets; **open orders**; nothing | `day`, ledgers stalled | 126,165; **46,274**; 12,789 |
| That rise counts **after the grace**, or at once | `day` | **976**; 12,158 |
| In a calm market a slide is assumed after a missed turn, or **after 10 ms** | `peak` on 60 gateways, 5 ms stalls | 795; **153** |
| No allowance under a tenth of a large order: without; **with** | `day` | 1,530; **2,101**, for half of the terms and a quarter fewer reviews |

Taking in terms was 24% of the agents' samples on a wild day at 60 gateways, and 36% once the allowance was in them. Sending fewer, a flat table of early stops and
prefetches made it 13%. Measured against the work on open orders, which did not change, an agent costs about what it did with the ledger's guard alone.

## Quiet names

Refusing orders in a quiet name would stop most of an illiquid book, and a charge that grows with the price's age would cost in a market
that stands still. So the charge covers what the name's market has done since. The median keeps a takeover out of it. Its cost in denials on
`day` and `shock` was within the difference between two builds, and its sweep is 0.5% of the agents' time.

## The roofline

| Work on `day`, seed 7 | Measured | Floor |
| --- | --- | --- |
| 60 agents | 8.2 cores, about 4 us an order | |
| Of that, taking in prices and marking orders again | about 2 cores | 60 x 900,000 ticks/s at 5 ns each is 0.3 cores |
| Of that, tallies | about 0.9 cores | Two adds an order of 256 floats, at 32 AVX2 steps of 4 cycles, are 0.2 cores |
| Six leaders | 4.4 cores, of which drift 0.7 and valuations 0.6 | |

A sheet has 25 rows on average, so a sum reads about 5 lines of rows and up to 75 of prices. It is scalar, as it waits for those.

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
- We took "most names have not changed their price" for the opening. At `peak` most never change by enough for a relay to pass it on.

## What is left

- While an agent is held up, the check sees no prices. It assumes a slide, and a gap only at the opening. A thread that did nothing but
  take in prices would close that hole, and end the denials that the assumption costs.
- A gateway counts as silent only after 250 ms. Sooner would be easy, but one silent gateway in 12 cost about a tenth of the others' orders
  after a 5% fall, and every stalled agent would then do that.
- A smaller allowance takes no two steps, so a cut-off gateway may lean on room that has since been granted elsewhere.
- Holdings in a quiet name are valued at its last price.
