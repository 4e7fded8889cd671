# Which account gets the next risk core

Eight cores complete about 18 runs a second, for 12,000 accounts. A run frees two things: the charges
of fills, and after a shock the room that the bounds withhold. Most accounts need neither soon.

All figures are simulated, by `experiments/storms`, with runs of 0.26 s plus 7.4 ms for each holding
up to 200, which is fitted to the model's measured cost.

## First come, or by need

12 gateways, 150,000 orders/s for 15 s, 8 cores (`--schedule first-come` and `need`):

| | Order | Approved | Missed, per million with room | Runs | `yield` |
| --- | --- | --- | --- | --- | --- |
| Calm | oldest first | 98.22% | 14,893 | 276 | 0.9945 |
| Calm | by need | 99.01% | 7,407 | 190 | 0.9940 |
| Shock | oldest first | 94.18% | 24,505 | 276 | 0.9891 |
| Shock | by need | 95.60% | 18,956 | 189 | 0.9928 |

Need halves the missed orders in a calm market, with fewer and longer runs. `yield` hardly shows it,
because the ideal checker absorbs its fills when the cluster's runs do: starving an account starves
the reference too. The share approved is the figure to read.

Need does nothing for the first second of a shock (`shock_yield_1s` 0.969, against 0.972). The cores
are busy with runs from before it, and a busy account's run takes 1.7 s. That second belongs to the
[bounds](repricing-storms.md).

The rank is orders a second, times the part of them that will soon lack room, times the part of its
room that a run would free, over the run's cost. The first version counted all of the gap between the
old limit and the bound as something that a run would free. Most of it is real loss, which no run
gives back, so it favoured ruined accounts. The gap is now measured to the bound itself.

## Recomputing the firm

From the shock until all 12,000 accounts have a run at the new prices, at 2,000 orders/s:

| Cores | By need | Oldest first | Runs completed in the trial, by need |
| --- | --- | --- | --- |
| 8 | 717.8 s | | 24,333 in 1,500 s |
| 64 | 88.2 s | 84.9 s | 27,952 in 200 s |
| 256 | 22.5 s | | 33,844 in 60 s |

It scales with the cores, and serving need first makes it 4% longer while it halves the missed orders
(7,046 per million against 14,484, on 64 cores). Heavier flow gives busy accounts more of the cores,
and then only `run_age_max` bounds the wait: past it, one job in four goes to the oldest.

## What went wrong first

**Every shard took every free core.** A worker told all ledgers that it had a slot, and each shard sent
a job. The others queued with their snapshots ageing, so a shocked account waited two whole runs behind
upkeep from before the shock. Now each status offers a slot to one shard, in rotation. A core idles for
a round trip between runs, and for 100 ms if the shard has no leader. The price is that need is ranked
only within a shard.

**Lost jobs went first, with their old snapshots.** Now the account competes like any other, and gets a
new snapshot. A job that is only slow keeps its snapshot: a new one voids the old result, so if every
worker were slow, no run would ever complete.

**A known deficit took every idle core.** Any stopped account's age counted a thousandfold, as a shocked one's does. But a run
ends a shock, and need not end a deficit. The promise suite found two accounts that had had no run in a minute of quiet, each in a shard
with a deficit; in the simulator, that one account got every run. An idle deficit now counts tenfold. One that has traded keeps
the old weight, since it may have closed its way out. The price is that a deficit which a small rise in prices has ended is noticed later.

## One ranking for many choices

Each freed slot made the leader rank 4,096 accounts. With 256 slots that slept for a run's time, that took three quarters of its core, and turns of 75 to 346 ms.
In a trial that kept the best 256 for 100 ms, two pairs of runs of one shard denied 5,674 and 6,229 per million, against 84,787 and 27,503.

That trial would have made a waiting order up to 100 ms late. Voiding the ranking for it brings the old cost back whenever many wait, as after `open-day`. So only its own account is ranked again.

## No livelock

A result is always accepted, however far prices have moved since its snapshot. It absorbs its fills
and brings newer bounds, and the account is simply past the threshold on arrival. Discarding such
results would complete nothing while prices keep moving. `tests/simulation/storm_test.cpp` plays that
case, and a worker that joins to take over a dead one's runs.
