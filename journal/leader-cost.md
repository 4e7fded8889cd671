# What a leader's time goes on

With counting by scenario, three leaders could not keep up with a wild day, and the bench went to five. The aim was three, under
half busy, with no turn over 2 ms. **That was not reached.**

## The work

One shard of 4,000 accounts, with 60 gateways and a third of the orders, counted in the first seconds on simulated time. The
shares are from `perf` on real leaders, before the changes below for `day` and after most of them for `peak`.

| Each second | `peak` | `day`, seed 7 | Share, `peak`; `day` | Floor on `day`, in cores |
| --- | --- | --- | --- | --- |
| Blocks of eight holdings read for their drift | 2.5M | 3.7M | 14%; 6% | 0.01, at 3 ns |
| Holdings valued in every scenario | 132,000 | 422,000 | 10%; 20% | 0.02, at 40 ns |
| Other work in reviews | 45,000 | 96,000 | 5%; 18% | 0.02, at 200 ns |
| Splits over the gateways | 23,000 | 44,000 | 20%; 15%, with the rest of levelling | 0.04, at 1 us |
| Reports of use; budgets sent | 85,000; 130,000 | 122,000; 187,000 | 12%; 17% | 0.01, at 30 ns |
| Fills | 29,000 | 25,000 | 13%; 3% | under 0.01, at 150 ns |

The floors are estimates for data in the cache, and come to a tenth of a core. A leader takes eight to ten times that. The
profile is flat, and nearly all of it waits for memory: the tables are 50 KB an account, against 1 MB of cache for a core.

## Changes

The leader's CPU time for a simulated second, with the three variants run at the same time on a crowded machine. Sixty
agents run between its turns there, so its cache is colder than in life.

| | `peak` | `day` |
| --- | --- | --- |
| Ordinary pages | 0.99 | 1.38 |
| The heap on huge pages | 0.76 | 0.99 |
| Also, accounts' memory asked for ahead | 0.67 | 0.98 |

The warm heap had been sized for the old books, and covered 64 MB of a leader's 214. Looking ahead does little on `day`,
where valuations take most, but it shortens a [failover](failover.md#after-counting-by-scenario). A leader also spent 7% of its time
following another shard, which a node for each replica ends.

## How many shards

One run each on a quiet machine, with three nodes for each shard. Per million:

| Shards | `peak`, seed 9410, 10 s: missed | Late with an empty check | Leaders busy | `day`, seed 9411: missed | Denied | Leaders busy |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 17,918 | 7,591 | 74 to 77% | 178,358 | 109,128 | 95 to 100% |
| 4 | 14,255 | 4,529 | 64 to 67% | 175,437 | 128,851 | 54 to 94% |
| 5 | 20,947 | 6,949 | 56 to 61% | 263,867 | 209,305 | 60 to 79% |

Each further shard takes a core from the agents. The host held cores back during the runs with five. Three and four are
alike within the noise, and four leaves the leaders some room, so the bench runs four.

## Bounded turns

`kill firm` reviewed every account in the turn that took it. At 120,000 accounts it took 5.9 s to come into force, and unseated every leader.

| Change | With 120,000 accounts, one run each on a crowded machine |
| --- | --- |
| Reviews, looks at prices and long reports go in slices. No version is published until the last, so all that waits for a confirmation waits for that. | 2.4 to 6.0 s, and leaders still handed over: their gateways had fallen silent. |
| A kill switch no longer makes each gateway count every account by scenario, which touched fresh memory for over 250 ms. First updates are drafted in slices. | 0.39 s, and no change of leader. |

Holding the version was chosen over a version for each command, since revisions and position limits wait for versions too. Its cost is that loans of slack are
not confirmed meanwhile. Still one pass over all accounts: a reclaim, which is one record in the books; choosing the next risk runs; and encoding a first update.

## What is left

- About a fifth of the accounts have their drift read at every look, even in a calm market.
- A look may value 16,384 holdings, so in a shock a turn takes 5 ms or more. A smaller share would stop accounts on a
  pessimistic bound, and that trade was not measured.
