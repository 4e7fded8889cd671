# Leaders that fell behind and stayed there

## The problem

Under `chaos`, failovers took up to a second and leases lapsed. On `large`, leaders were unseated with no fault. We logged every turn over 30 ms, with its CPU time and messages.
The figures are single 10 s runs at full size on 32-core AMD virtual machines, with that logging on. All but the runs of 79018c9 also had a rule for [late prices](late-prices.md) that is not in use. Each table's last row is from another host. The hosts were noisy for seed 1 of `chaos`, except with four shards.

## Failover

| `chaos`, seeds 1, 3 and 5 | Missed per thousand | `lease_expired`, thousands | Failover, ms | Reclaim, ms |
| --- | --- | --- | --- | --- |
| 79018c9 | 353; 149; 373 | 3,718; 321; 3,528 | 896; 403; 388 | 1,837; 1,599; 3,332 |
| The same with four shards, on the release's plan of cores | 240; 153 | 1,047; 130 | 647; 393 | 2,803; 1,663 |
| Reports before reviews, and 16 first updates in a round | 233; 148; 252 | 741; 235; 1,471 | 461; 342; 290 | 1,724; 1,590; 1,940 |
| All of this entry, and [barred borrowers](bugs/unheard-borrower.md) | 221; 118; 144 | 1,340; 280; 299 | 442; 356; 312 | 1,664; 1,514; 1,603 |

So it was the code, and not only the plan. A successor read one slice of first reports in a round, and then reviewed accounts as if the unread gateways were lost. Later reports queued behind those, their gateways came to count as silent,
and it handed over. It now reads up to 32 slices before it reviews.

Both standbys also valued every account on the leaders' cores after 50 ms of silence, which left a slow leader half a core. Now one does, after 100 ms, and an election no longer waits for its valuations. Those two changes were not timed apart.

Seed 1 still lost one healthy leader, to a turn of 530 ms with 261 of CPU. And a shard that fails over in the fall refuses for about 0.8 s more, mostly for `unseen_orders`. The first is not explained. The second is mostly [the time until the first grant](bugs/failover-timed-too-short.md), which these figures leave out.

## The large firm

| `large`, seed 1 | Missed per thousand | Late with an empty check | Late fills | Elections with no fault |
| --- | --- | --- | --- | --- |
| With only the bounds on waking | 870 | 606 | 1,109 | 4 |
| With all below, and a leader killed at 6 s | 644 | 8 | 0 | 0 |

| Seen | Change |
| --- | --- |
| An empty check was late for 60% of the run. The bench wrote the firm's setup after it had fixed time 0, so six seconds of orders and ticks came at once. | It writes that afterwards. Earlier full-size figures for `large` measured this flood. |
| Each first order woke an account, and so did each refusal, so overload fed itself. | The lender cashes at most 1,536 cards beyond those reviewed. At most 32 refusals in a look wake an account. |
| One turn read 2,000 reports, each with up to 8 valuations. | Both bounds are for the turn. |
| Taking office was one turn of 330 ms of CPU. In a local profile, nearly a third of it was page faults. | The heap is kept warm, and the lender's figures are shown in slices. It takes 78 ms. |

That failover took 454 ms to the first report. Most of what is still missed is `budget_elsewhere`: 60 to 90% of orders in the first five seconds, and 10 to 30% later.
Our guess is that looks of 30 ms leave too few rounds for levelling and for cards, so that too many accounts stay awake.

## In turn with 0.3.0

Valid orders missed per million, with this entry's changes on 837da568, in 10 s runs of seeds 9005, 9007 and 9009. No run had a violation.
Only the first seed is a fair pair: the host was busy for both sides of the second, and for the release's side of the third.

| | With them | Approved, millions | 0.3.0 | Approved, millions |
| --- | --- | --- | --- | --- |
| `peak` | 12,166; 137,063; 12,031 | 20.0; 18.5; 20.0 | 22,881; 279,194; 41,420 | 20.0; 15.6; 19.8 |
| `shock` | 92,514; 233,698; 61,218 | 20.4; 18.2; 21.2 | 129,562; 426,044; 121,240 | 20.0; 14.2; 20.4 |
| `day` | 299,525; 389,722; 357,939 | 14.5; 13.1; 13.3 | 289,939; 816,457; 327,465 | 14.7; 3.9; 13.8 |
| `chaos` | 148,657; 317,685; 123,087 | 19.2; 16.5; 19.8 | 195,941; 441,995; 177,772 | 18.4; 13.6; 19.2 |
| Its failover, ms | 359; 319; 382 | | 374; 468; 280 | |

## Three tests that failed

| Test | Cause |
| --- | --- |
| A bench with one account never opened. | A leader looked at no prices before its first sweep, and a shard with no accounts makes none. |
| The planted `early_inheritance` was not caught. | The inheritance was freed before an account's first review, which then pledged it for the last leader's terms until the absent gateway's lease ended. That was safe, but undid the gain. It is now freed afterwards. |
| A feed that came back took the lead. | [An older race](bugs/restarted-feed-takes-the-lead.md), which the new timing met. |

## Wrong guesses

- `book_loans` was the first suspect. It is about an eighth of a burst's time.
- An extra heartbeat on taking office was written, and taken out again: a seeded test of checkpoints failed with it, and that turn had become short enough.
- One seed showed that a leader could hand over when all slow links recovered together. It now waits one more sounding.
- [Putting accounts back to sleep as fast as they wake](../experiments/quick_sleep.patch) was written for `large`. It has no figures, and is not in use.
