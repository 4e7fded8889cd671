# Where the time goes

The question: at full size on one machine, which roles compute and which wait, in a calm market and in a moving one, and how far is each workload from its limit?

*Before* is 3fc5d14 and *after* is 544c9492. They ran in turn on one 32-core virtual machine, each under its own bench and audit: `headroom bench NAME --seconds 10 --seed N`, with 60 gateways and 2M orders/s.
A cell with three figures has seeds 9711, 9713 and 9715, in that order. Nothing was tuned on them. **No run had a violation.**

- Over a seed's five runs, the cores waited for the host 41, 17 and 6 s before, and 27, 5 and 19 s after. So the first two seeds favour the new build, and the third the old. The host stole at most 0.8 cores from a run after.
- The new bench has two feeds by default, and the old has one. That was not measured apart.

## Missed orders, beside the limit

Per million valid orders. The limit is `floor_late_ppm` plus `floor_denied_ppm` of the same run: how often an empty check took over 50 us on these cores, and what any split of the room must deny at the links' round trip. The second was at most 92.

| Workload | Missed | Denied | Late | The limit | Times the limit | Approved, millions |
| --- | --- | --- | --- | --- | --- | --- |
| `peak`, before | 23,384; 16,169; 12,100 | 1,159; 822; 481 | 22,657; 15,669; 11,833 | 13,935; 6,050; 5,477 | 1.7; 2.7; 2.2 | 20.0; 20.0; 20.0 |
| `peak`, after | 21,911; 12,376; 16,099 | 420; 678; 327 | 21,788; 11,908; 15,992 | 20,037; 6,659; 4,546 | 1.1; 1.9; 3.5 | 20.0; 20.0; 20.0 |
| `shock`, before | 83,593; 115,998; 80,474 | 50,865; 82,593; 54,340 | 39,404; 45,853; 33,562 | 11,633; 10,516; 5,222 | 7.2; 11.0; 15.4 | 20.7; 20.3; 20.8 |
| `shock`, after | 34,243; 41,911; 56,230 | 11,927; 16,296; 20,370 | 24,554; 28,807; 41,405 | 10,015; 5,450; 8,647 | 3.4; 7.7; 6.5 | 21.5; 21.8; 21.5 |
| `day`, before | 383,086; 338,112; 133,374 | 337,516; 300,426; 112,449 | 115,458; 86,684; 34,639 | 8,343; 8,785; 5,713 | 45.9; 38.5; 23.3 | 13.2; 14.0; 17.8 |
| `day`, after | 168,525; 158,423; 128,219 | 137,217; 130,685; 96,590 | 45,708; 40,629; 42,103 | 12,781; 10,355; 12,052 | 13.2; 15.3; 10.6 | 17.2; 17.4; 18.1 |
| `full`, before | 218,935; 103,986; 99,237 | 176,444; 82,035; 76,341 | 68,772; 30,442; 31,136 | 13,616; 5,457; 4,600 | 16.1; 19.1; 21.6 | 16.5; 18.4; 18.5 |
| `full`, after | 75,245; 75,034; 76,225 | 47,708; 49,008; 44,610 | 35,280; 33,015; 39,307 | 8,497; 8,666; 9,421 | 8.9; 8.7; 8.1 | 19.0; 19.0; 19.1 |
| `chaos`, before | 177,353; 207,965; 152,145 | 152,248; 182,633; 124,243 | 36,282; 41,282; 49,568 | 13,290; 8,335; 7,420 | 13.3; 25.0; 20.5 | 18.5; 18.1; 19.3 |
| `chaos`, after | 61,389; 112,821; 123,007 | 35,335; 78,620; 75,072 | 31,060; 46,498; 60,301 | 7,585; 7,741; 11,219 | 8.1; 14.6; 11.0 | 21.0; 20.4; 20.3 |

Only two runs of `peak` are within twice the limit, as one was before. The empty check has one core, which the host may stall more or less than the others.
By medians, the new build misses as many as the old at `peak`, and 0.50, 0.47, 0.72 and 0.64 times as many on the others. The aim was a fifth, and a tenth on `day`.

| After | Largest reasons, in thousands of orders | Denied per million, in the roomiest accounts | Asked for a loan, per million | Missed in the worst 100 ms, per million |
| --- | --- | --- | --- | --- |
| `peak` | `budget_elsewhere` 7; 5; 5, `prices_stale` 0; 6; 0 | 33; 434; 13 | 5,636; 5,738; 5,747 | 90,026; 35,289; 89,477 |
| `shock` | `price_move` 177; 245; 284, `budget_elsewhere` 61; 75; 143 | 9,245; 11,068; 16,433 | 17,077; 17,842; 25,115 | 325,753; 421,509; 373,287 |
| `day` | `price_move` 2,045; 1,875; 1,473, `budget_elsewhere` 530; 393; 338, `prices_stale` 161; 341; 119 | 94,000; 97,677; 73,993 | 38,005; 35,492; 24,796 | 525,122; 638,156; 434,482 |
| `full` | `price_move` 610; 662; 573, `budget_elsewhere` 304; 227; 286 | 8,521; 27,015; 10,587 | 31,368; 28,459; 30,453 | 234,660; 372,843; 215,580 |
| `chaos` | `price_move` 427; 771; 883, `budget_elsewhere` 145; 232; 222 | 26,997; 63,099; 59,251 | 17,601; 17,277; 20,122 | 518,496; 758,566; 526,952 |

## One order, and the cores

Answers are from arrival, in us. Cores are medians, and the ledgers' include standbys. The checks took all of their twelve in every run.

| Workload | Typical answer | Slowest 1% | Agents, of nine | Ledgers | Keepers | Exchanges |
| --- | --- | --- | --- | --- | --- | --- |
| `peak`, before | 8.0; 7.5; 7.0 | 77.3; 62.2; 54.5 | 7.3 | 3.6 | 1.3 | 2.1 |
| `peak`, after | 7.9; 7.4; 8.1 | 79.4; 54.0; 62.0 | 6.9 | 3.3 | 1.2 | 2.1 |
| `shock`, before | 8.9; 9.0; 8.0 | 129.5; 201.7; 138.2 | 7.9 | 3.7 | 1.0 | 2.1 |
| `shock`, after | 8.1; 8.4; 9.0 | 74.8; 82.9; 181.2 | 7.3 | 3.5 | 1.2 | 2.1 |
| `day`, before | 10.7; 10.1; 7.8 | 360.4; 188.4; 96.3 | 8.2 | 3.8 | 1.1 | 1.8 |
| `day`, after | 9.0; 8.5; 8.7 | 119.3; 92.7; 114.2 | 7.7 | 3.7 | 1.1 | 2.0 |
| `full`, before | 10.0; 8.2; 8.3 | 143.4; 78.3; 79.4 | 8.2 | 3.7 | 1.2 | 1.9 |
| `full`, after | 8.4; 8.4; 8.5 | 93.7; 84.5; 102.4 | 7.8 | 3.6 | 1.2 | 2.0 |
| `chaos`, before | 8.8; 8.8; 9.0 | 103.4; 140.3; 884.7 | 7.7 | 3.7 | 1.1 | 2.0 |
| `chaos`, after | 8.9; 9.0; 9.3 | 82.4; 148.5; 700.4 | 7.4 | 3.5 | 1.1 | 2.2 |

## Who computes, and who waits

Only the new build meters its turns. Times are in ms, as p50/p99. The word is what a shard has settled about prices, and its age is at the agents. An approval needs a recent one. Busy accounts have [the express word](two-words.md).

| Workload | A leader's turn | An agent's turn | Age of the express word | Age of the common word |
| --- | --- | --- | --- | --- |
| `peak` | 0.3/1.8; 0.2/1.2; 0.2/1.6 | 0.1/2.9; 0.1/2.4; 0.1/2.6 | 13.6/25.2; 11.5/23.1; 12.6/25.2 | 13.6/31.5; 11.5/27.3; 12.6/31.5 |
| `shock` | 0.3/3.1; 0.3/3.7; 0.3/3.7 | 0.1/3.9; 0.1/4.7; 0.2/6.8 | 15.7/33.6; 16.8/37.7; 21.0/37.7 | 16.8/109.1; 18.9/184.5; 23.1/125.8 |
| `day` | 1.8/5.8; 1.8/6.3; 1.4/5.8 | 0.2/10.5; 0.2/9.4; 0.2/10.5 | 27.3/54.5; 27.3/54.5; 25.2/41.9 | 41.9/201.3; 41.9/234.9; 37.7/134.2 |
| `full` | 1.2/3.7; 1.3/3.7; 1.3/5.2 | 0.2/9.4; 0.2/10.5; 0.2/10.5 | 23.1/37.7; 23.1/41.9; 25.2/37.7 | 31.5/109.1; 37.7/100.7; 37.7/117.4 |
| `chaos` | 0.3/7.3; 0.5/10.5; 0.3/12.6 | 0.2/6.8; 0.2/9.4; 0.2/10.5 | 21.0/268.4; 27.3/302.0; 29.4/369.1 | 25.2/268.4; 33.6/369.1; 41.9/402.7 |

Leaders and agents compute, and a refused order waits for the word or for budget. [An agent's time](an-agents-misses.md) is mostly misses in memory, and check cores mostly switch between threads. Time spent sending or on disk was not measured apart.

## Why the last are last

These runs kept no figures for each gateway, so the tail is given by time and by order. [Separate machines](where-the-time-goes-on-separate-machines.md#one-order) have it by machine.

- **The slowest answers wait for a core.** Five check threads share each, and [four late answers in five](bearing-the-move.md#late-answers) waited for the others.
- **The slowest turns do too.** An agent's usual turn takes 0.2 ms on `day`, and one in a hundred takes 10. A word waits for the slowest agent.
- **The worst 100 ms** miss 33 to 42% on `shock`, where they missed over 99%. On `day` they miss 43 to 64%, for 60 to 93%.

## Approvals over the true limit

| Workload | At their instant: before | After | Later than 5 ms after the tick: before | After |
| --- | --- | --- | --- | --- |
| `peak` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `shock` | 0; 0; 0 | 5; 1; 1 | 0; 0; 0 | 1; 1; 0 |
| `day` | 0; 1; 0 | 1; 1; 0 | 0; 0; 0 | 0; 0; 0 |
| `full` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `chaos` | 1; 0; 0 | 1; 1; 0 | 1; 0; 0 | 1; 0; 0 |

**Both counts rose:** from 2 to 11, and from 1 to 3. The aim was no rise. The audit found no violation in them, as only the 50 ms bound holds in a stall.
In [the pairs on the way](#from-97161919-to-c18f1281) the second count rose from 0 to 13.

## The targets, and what stands in the way

Medians, per million. Missed orders are counted beyond the empty check's lateness, except on `chaos`. None of these targets is met.

| Missed | Target | Before | After | What stands in the way |
| --- | --- | --- | --- | --- |
| `peak` | 2,000 | 9,449 | 5,717 | Late answers on shared cores. Only 420 were denied, against a target of 300. |
| `shock` | 8,000 | 75,337 | 36,479 | Late answers, and then `price_move` in the fall itself |
| `day` | 35,000 | 329,336 | 148,077 | `price_move`, in roomy accounts too. The express word is 25 ms old and more, and an overdue one [charges the worst swing on all that is leased](bearing-the-move.md#what-is-left). |
| `full` | 10,000 | 98,564 | 66,759 | `price_move`, late answers and `budget_elsewhere` |
| `chaos` | 30,000 | 177,353 | 112,821 | Its fall, as on `shock`, and words that are 270 to 370 ms old at their p99 |

- [More shards gain nothing on one machine](many-shard-node.md#on-one-machine), as the agents are what is short. They used 6.9 cores at `peak` and 7.7 on `day`, against targets of 5 and 6.5.
- Where loans are slow, [every split that was tried](placing-budget-far-away.md#what-any-split-must-lose) loses tens of thousands on `day` and `full`.
- The slowest failovers took **651**, 327 and 487 ms, against 1,266, 1,495 and 847 before. The promise is 500.
- Not measured: `full` on even seeds, `fragmentation`, fewer gateways, 4M orders/s, and recovery from an overload.

## From 97161919 to c18f1281

These ran in turn too, on seeds 9701, 9703 and 9705. The host of 9701 was crowded. Thousands per million:

| | Missed: 97161919 | c18f1281 | Denied: 97161919 | c18f1281 | Orders over the true limit after 5 ms: 97161919 | c18f1281 |
| --- | --- | --- | --- | --- | --- | --- |
| `day` | 296; 252; 50 | 173; 118; **52** | 233; 211; 29 | 129; 83; **31** | 0; 0; 0 | **8**; 0; 0 |
| `shock` | 68; 44; 62 | 60; 39; 52 | 28; 17; 34 | 19; 12; 24 | 0; 0; 0 | **2; 3**; 0 |

## 1deb7561, on a crowded host

It ran in turn with 3fc5d14 on seeds 8611, 8613 and 8615, with no violation. The cores waited for the host 179 to 546 s for the old build, and 463, 292 and 2 s for the new, so no gain was proved. Thousands missed per million:

| | `peak` | `shock` | `day` | `full` | `chaos` |
| --- | --- | --- | --- | --- | --- |
| 3fc5d14 | 231; 173; 31 | 208; 275; 244 | 494; 807; 460 | 464; 366; 235 | 271; 524; 125 |
| 1deb7561 | 74; 119; 16 | 173; 213; 63 | 380; 213; 211 | 234; 150; 26 | 184; 132; 67 |

Its quiet `full` missed a third as many as today's build, on another seed and host. Approvals over the true limit after 5 ms rose from 1 to 112, nearly all on one `day`. Its late agents assumed a smaller move at the opening gap, [which is undone](bearing-the-move.md#the-smaller-guess-lost).

## Halfway, with two words and a smaller guess

3f5f083c already had the leader's beat, quiet accounts and the brief takeover. It was timed in turn with a build like d7b8c125, for 10 s on seeds 8601, 8603 and 8605. No run had a violation. Thousands per million:

| | 3f5f083c | Halfway |
| --- | --- | --- |
| `day`: missed | 210; 196; 86 | **247**; 115; **124** |
| Denied | 171; 157; 62 | **192**; 80; **91** |
| For unseen orders | 122; 111; 33 | 95; 40; **37** |
| For a late agent | 7; 12; 7 | 2; 1; 1 |
| As `budget_elsewhere` | 26; 24; 15 | **72; 30; 35** |
| `shock`: missed | 100; 116; 94 | 85; 84; 55 |
| Denied | 54; 90; 58 | 39; 48; 27 |

`shock` gained on every seed, and its worst 100 ms went from 98% missed to between 79 and 89%. `day` lost on two, and its calm stretches went from 4% missed to between 8 and 15%. Approvals over the true limit after 5 ms went from 0, 1 and 0 to 0, 1 and 1.
Late answers were 28 to 55 of the missed. Between 24 and 46 asked for a loan, and half of those were late.

## An earlier build on a quiet host

Here *after* is 4cfdaade, with one word, on seeds 7911, 7913 and 7915. The method was as above, and no run had a violation. The cores waited for the host 12, 2 and 4 s before, and 1, 1 and **49 s** after.

| Workload | Missed | Denied | The limit | Times the limit | Approved, millions |
| --- | --- | --- | --- | --- | --- |
| `peak`, before | 14,776; 11,653; 9,839 | 669; 512; 338 | 5,341; 6,049; 5,352 | 2.8; 1.9; 1.8 | 20.0; 20.0; 20.0 |
| `peak`, after | 13,260; 49,127; 23,139 | 1,078; 36,638; 1,394 | 8,379; 5,991; 14,765 | 1.6; 8.2; 1.6 | 20.0; 19.3; 20.0 |
| `shock`, before | 68,198; 102,410; 64,984 | 47,394; 76,487; 45,945 | 7,600; 10,579; 4,004 | 9.0; 9.7; 16.2 | 20.6; 20.1; 20.6 |
| `shock`, after | 45,310; 64,454; 81,712 | 27,129; 33,593; 39,792 | 5,962; 4,466; 12,032 | 7.6; 14.4; 6.8 | 21.0; 21.1; 20.8 |
| `day`, before | 238,317; 198,992; 263,527 | 210,255; 174,897; 237,020 | 6,911; 4,223; 5,098 | 34.5; 47.1; 51.7 | 15.8; 16.5; 15.2 |
| `day`, after | 163,091; 141,266; 315,685 | 127,307; 113,821; 269,489 | 3,795; 7,066; 18,025 | 43.0; 20.0; 17.5 | 17.4; 17.7; 14.6 |
| `full`, before | 100,121; 63,900; 74,427 | 78,241; 44,725; 53,083 | 4,744; 3,289; 2,526 | 21.1; 19.4; 29.5 | 18.4; 19.1; 18.9 |
| `full`, after | 29,056; 34,885; 58,218 | 12,542; 12,960; 30,551 | 7,257; 5,146; 6,532 | 4.0; 6.8; 8.9 | 19.7; 19.7; 19.4 |
| `chaos`, before | 119,214; 189,046; 184,487 | 100,901; 163,678; 157,674 | 4,529; 5,887; 9,113 | 26.3; 32.1; 20.2 | 19.4; 18.2; 18.2 |
| `chaos`, after | 70,743; 156,105; 117,381 | 52,994; 119,623; 83,949 | 5,612; 9,003; 6,774 | 12.6; 17.3; 17.3 | 20.5; 19.2; 19.8 |

Fewer were denied on every seed of `shock`, `full` and `chaos`, and on two of `day`. **At `peak` more were denied on every seed.** `budget_elsewhere` went from 9,571 and 6,594 orders to 21,165 and 24,990 on 7911 and 7915.
On 7913 it was 326,949 for `exchange_unreachable` and 288,525 for `too_many_orders`, with no fault given and a quiet host. [The simulated exchanges had probably fallen behind](bugs/exchange-ends-orders-first.md).

- The worst 100 ms missed 88 to 100% on `shock`, `day` and `chaos`. The word [waited for the slowest agent and the leader's reviews](leader-turns.md#ceilings), and its p99 at the agents was 59 to 185 ms.
- Approvals over the true limit rose from 2 to 20, and those after 5 ms from 0 to 2.
- The slowest failovers took 392, 924 and 536 ms, against 852, 1,187 and 1,280.

### A build before that

It had the leader's beat, quiet accounts and the brief takeover, and was timed in turn with the old one on seeds 7903, 7905 and 7907.

| | Missed: before | Halfway | Over the true limit at their instant: before | Halfway |
| --- | --- | --- | --- | --- |
| `shock` | 117,090; 85,202; 86,947 | 91,745; 66,627; 61,746 | 0; 0; 0 | 1; 1; 5 |
| `day` | 304,119; 241,745; 257,700 | 222,678; 148,957; 189,777 | 1; 11; 1 | 0; 14; 1 |

Every run of that build had 1 to 31 violations of `leaked_budget`, [since fixed](bugs/holding-kept-under-the-pad.md).
