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

## A large tier after a shock

The aim was every account within 1.3 times what the cores need for one run of each. `experiment_storms --accounts 3000 --rate 20000 --tick-rate 30000 --gateways 4 --seconds 15 --risk-cores 256 --seed 8410`
is a quarter of the firm on a quarter of 1,024 cores, which need 5.2 s. One run each, and each row includes those above it:

| | Run within 10 s of the fall, of 3,000 | 90%; the last | Runs in all | Missed per million |
| --- | --- | --- | --- | --- |
| Before | 2,214 | | 8,269 | 1,461 |
| A sudden gain holds up no run while most of the market is in doubt | 2,995 | 8.7 s; never | 8,683 | 1,605 |
| Nor does a wide one. Repeats get a twelfth of the cores, long runs go early, and upkeep is paced. | 3,000 | 5.7 s; 6.2 s | 6,320 | 1,602 |

That is 1.19 times the need, and on 128 cores it was 12.6 s for 10.3, or 1.22.

**A run in doubt is safe.** The room holds in the market that a step has left, whichever market the run saw. The wait was older than that rule.
We first dropped it for every sudden step, and two tests showed why not. A single false print then shows as a limit of 10,040 for 3,000, though none of it can be spent.
And a hedge with one leg in doubt is believed only by a run from before the step, so a new run stopped it. Neither applies to a fall of the whole market.
The accounts that are run pay for the doubt as the others already did, which is probably the tenth more that are missed.

**Busy accounts took 45% of the cores for their second and third runs.** By need they do come first, and with eight cores they must. So six cores of a shard are always theirs.

**Upkeep cost the ledgers 0.65 ms a run,** standbys included, or 0.38 cores on top of 0.47. A tier that is sized for a shock is idle nearly all day, and would have spent that on runs that free nothing.

## No livelock

A result is always accepted, however far prices have moved since its snapshot. It absorbs its fills
and brings newer bounds, and the account is simply past the threshold on arrival. Discarding such
results would complete nothing while prices keep moving. `tests/simulation/storm_test.cpp` plays that
case, and a worker that joins to take over a dead one's runs.
