# Where the time goes

The question: at full size on one machine, which roles compute and which wait, in a calm market and in a moving one, and how far is each workload from its limit?

*Before* is 3fc5d14 and *after* is 1deb7561. They ran in turn on one 32-core virtual machine, each under its own bench and audit: `headroom bench NAME --seconds 10 --seed N`, with 60 gateways and 2M orders/s.
A cell with three figures has seeds 8611, 8613 and 8615, in that order. Nothing was tuned on them. **No run had a violation.**

- **The host was crowded, and less so after in every pair, so no gain is proved.** Over a seed's five runs, the cores waited for it 546, 459 and 179 s before, and 463, 292 and **2 s** after. It stole 1.7 to 6.0 cores from the first ten runs after, and at most 0.1 from the last five, which are called *quiet* below.
- 3fc5d14 mostly missed two or more times as many here as [on a quiet host](#an-earlier-build-on-a-quiet-host), on other seeds. The quiet `day` after missed more than 4cfdaade did in its two quiet runs there, but seeds differ by as much.
- The new bench has two feeds by default, and the old has one. That was not measured apart.

## Missed orders, beside the limit

Per million valid orders. The limit is `floor_late_ppm` plus `floor_denied_ppm` of the same run: how often an empty check took over 50 us on these cores, and what any split of the room must deny at the links' round trip. The second was at most 153.

| Workload | Missed | Denied | The limit | Times the limit | Approved, millions |
| --- | --- | --- | --- | --- | --- |
| `peak`, before | 231,363; 173,089; 30,561 | 113,203; 83,001; 5,672 | 175,653; 64,159; 49,681 | 1.3; 2.7; 0.6 | 17.7; 18.3; 19.9 |
| `peak`, after | 73,882; 119,423; 16,351 | 15,095; 50,045; 1,012 | 56,794; 71,294; 5,099 | 1.3; 1.7; 3.2 | 19.7; 19.0; 20.0 |
| `shock`, before | 207,655; 274,945; 244,347 | 130,374; 222,007; 181,665 | 29,537; 66,033; 64,744 | 7.0; 4.2; 3.8 | 18.9; 16.9; 18.0 |
| `shock`, after | 172,742; 213,127; 63,048 | 82,297; 134,014; 33,369 | 35,036; 136,720; 4,664 | 4.9; 1.6; 13.5 | 19.9; 18.8; 21.2 |
| `day`, before | 493,623; 806,845; 460,426 | 445,123; 767,649; 425,250 | 29,181; 199,238; 15,112 | 16.9; 4.0; 30.5 | 11.1; 4.6; 11.4 |
| `day`, after | 379,679; 213,110; 210,729 | 327,637; 156,614; 169,140 | 35,501; 13,952; 4,022 | 10.7; 15.3; 52.4 | 13.4; 16.7; 16.5 |
| `full`, before | 464,108; 365,614; 235,236 | 403,291; 315,932; 191,751 | 46,242; 141,514; 20,466 | 10.0; 2.6; 11.5 | 11.9; 13.7; 16.2 |
| `full`, after | 233,634; 150,222; 26,374 | 176,463; 105,527; 9,450 | 76,203; 12,884; 3,388 | 3.1; 11.7; 7.8 | 16.5; 17.9; 19.8 |
| `chaos`, before | 270,683; 523,647; 125,367 | 198,086; 465,202; 101,801 | 36,233; 33,998; 7,214 | 7.5; 15.4; 17.4 | 17.4; 11.6; 19.7 |
| `chaos`, after | 183,815; 131,751; 67,149 | 105,647; 90,736; 39,690 | 38,999; 29,731; 6,985 | 4.7; 4.4; 9.6 | 19.4; 19.7; 21.1 |

On a crowded host the limit says little: the empty check has one core, which the host may stall more or less than the others. No quiet run is within twice the limit.

| Quiet | Largest reasons, in thousands of orders | Denied per million, in the roomiest accounts | Asked for a loan, per million | Missed in the worst 100 ms, per million |
| --- | --- | --- | --- | --- |
| `peak` | `budget_elsewhere` 20 | 161 | 4,702 | 90,476 |
| `shock` | `price_move` 504, `budget_elsewhere` 141, `prices_stale` 87 | 28,082 | 24,150 | 869,939 |
| `day` | `price_move` 1,755, `budget_elsewhere` 1,492, `prices_stale` 100 | 125,024 | 55,672 | 763,457 |
| `full` | `budget_elsewhere` 131, `price_move` 57 | 2,443 | 21,649 | 157,112 |
| `chaos` | `price_move` 477, `budget_elsewhere` 151, `gateway_down` 77 | 33,643 | 20,853 | 784,198 |

On the crowded host `prices_stale` came first on `peak`, `shock` and `chaos` after. On `day`, `budget_elsewhere` took 1.3 to 1.5 million orders however quiet the host was.

## One order, and the cores

Answers are from arrival, in us. Cores are medians, and the ledgers' include standbys.

| Workload | Typical answer | Slowest 1% | Agents, of nine | Ledgers | Keepers | Exchanges | Checks, of twelve |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `peak`, before | 9.8; 9.3; 8.4 | 10,224; 8,651; 114 | 5.8 | 3.2 | 0.6 | 1.6 | 11.2 |
| `peak`, after | 9.0; 9.9; 8.0 | 2,966; 5,636; 61 | 6.0 | 2.4 | 0.7 | 1.8 | 11.6 |
| `shock`, before | 10.2; 9.6; 10.0 | 5,243; 4,555; 8,847 | 6.8 | 3.5 | 0.8 | 1.7 | 11.6 |
| `shock`, after | 10.5; 11.1; 8.5 | 6,324; 7,209; 146 | 6.5 | 2.8 | 0.8 | 1.8 | 11.5 |
| `day`, before | 11.2; 12.4; 11.4 | 2,769; 23,069; 713 | 7.0 | 3.5 | 0.7 | 1.3 | 11.6 |
| `day`, after | 10.8; 10.3; 8.1 | 11,338; 379; 487 | 7.6 | 3.5 | 0.9 | 1.7 | 11.9 |
| `full`, before | 10.9; 9.7; 10.7 | 8,913; 6,357; 377 | 7.1 | 3.3 | 0.8 | 1.4 | 11.5 |
| `full`, after | 10.3; 9.9; 6.9 | 2,949; 332; 68 | 7.5 | 2.9 | 0.8 | 1.7 | 11.9 |
| `chaos`, before | 10.5; 11.3; 8.0 | 6,226; 7,963; 134 | 6.3 | 3.5 | 0.7 | 1.7 | 11.6 |
| `chaos`, after | 10.8; 10.0; 8.2 | 4,489; 202; 151 | 6.9 | 3.2 | 0.7 | 1.8 | 11.9 |

## Who computes, and who waits

Only the new build meters its turns. Times are in ms, as p50/p99. The word is what a shard has settled about prices, and an approval needs a recent one. Busy accounts have [the express word](two-words.md).

|  | A turn | Age of the express word | Age of the common word |
| --- | --- | --- | --- |
| `peak`, leaders | 0.4/8.4; 0.4/11.5; 0.2/1.4 | 10.5/15.7; 10.5/15.7; 5.2/14.7 | 12.6/29.4; 12.6/33.6; 5.2/16.8 |
| `shock`, leaders | 0.8/12.6; 1.3/15.7; 0.4/3.9 | 11.5/18.9; 11.5/18.9; 9.4/15.7 | 13.6/54.5; 14.7/83.9; 10.5/25.2 |
| `day`, leaders | 1.4/16.8; 2.4/10.5; 2.6/11.5 | 10.5/16.8; 11.5/18.9; 7.3/25.2 | 15.7/100.7; 18.9/50.3; 8.4/75.5 |
| `full`, leaders | 1.3/13.6; 0.9/9.4; 0.3/2.0 | 12.6/15.7; 12.6/15.7; 6.8/15.7 | 18.9/50.3; 18.9/41.9; 6.8/23.1 |
| `chaos`, leaders | 1.2/15.7; 0.5/12.6; 0.3/5.2 | 11.5/109.1; 11.5/23.1; 6.3/15.7 | 13.6/184.5; 14.7/100.7; 6.3/27.3 |
| `peak`, agents | 0.1/7.3; 0.2/11.5; 0.1/2.4 | 27.3/109.1; 37.7/167.8; 11.5/23.1 | 31.5/117.4; 41.9/167.8; 11.5/25.2 |
| `shock`, agents | 0.2/11.5; 0.2/14.7; 0.2/5.8 | 29.4/151.0; 41.9/251.7; 18.9/41.9 | 33.6/268.4; 50.3/335.5; 18.9/167.8 |
| `day`, agents | 0.2/11.5; 0.2/10.5; 0.2/5.2 | 31.5/151.0; 29.4/75.5; 23.1/75.5 | 41.9/218.1; 37.7/100.7; 25.2/117.4 |
| `full`, agents | 0.2/13.6; 0.2/11.5; 0.2/3.4 | 33.6/125.8; 27.3/67.1; 12.6/27.3 | 46.1/167.8; 33.6/92.3; 13.6/37.7 |
| `chaos`, agents | 0.2/14.7; 0.2/12.6; 0.2/4.7 | 41.9/402.7; 31.5/218.1; 14.7/54.5 | 46.1/503.3; 37.7/402.7; 15.7/151.0 |

In the quiet runs, levelling is the leaders' largest job, at 0.63 to 0.75 cores. Looks and their reviews come next. The agents' largest are the ring, at 2.6 to 4.1 cores, and settling, at 1.3 to 2.2, both with their waits for a core.
Leaders and agents compute, and a refused order waits for the word or for budget. Time spent sending or on disk was not measured apart.

## Why the last are last

These runs kept no figures for each gateway, so the tail is given by time and by order. [Separate machines](where-the-time-goes-on-separate-machines.md#one-order) have it by machine.

- **A slower host.** At `peak`, crowding took the slowest 1% of answers from 61 us to 3 and 6 ms, and the express word's p99 at the agents from 23 ms to 109 and 168.
- **The slowest answers wait for a core.** Five check threads share each, and [four late answers in five](bearing-the-move.md#late-answers) waited for the others.
- **The worst 100 ms still miss most orders:** 63 to 100% on `shock`, `day` and `chaos`, and 98 to 100% before.

## Approvals over the true limit

| Workload | At their instant: before | After | Later than 5 ms after the tick: before | After |
| --- | --- | --- | --- | --- |
| `peak` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `shock` | 0; 0; 0 | 1; 0; 2 | 0; 0; 0 | 0; 0; 2 |
| `day` | 1; 0; 156 | 0; 2; 319 | 0; 0; 0 | 0; 1; 108 |
| `full` | 0; 0; 0 | 0; 0; 12 | 0; 0; 0 | 0; 0; 0 |
| `chaos` | 0; 0; 1 | 0; 0; 1 | 0; 0; 1 | 0; 0; 1 |

**Both counts rose:** from 158 to 337, and from 1 to 112. The aim was no rise. The audit found no violation in them, as only the 50 ms bound holds in a stall.
Most come from one run, the quiet `day`, so a crowded host is no excuse. That build's late agents assumed a smaller move at the opening gap, [which made it worse, and is undone](bearing-the-move.md#the-smaller-guess-lost).

## The targets, and what stands in the way

Per million. Missed orders are counted beyond the empty check's lateness, except on `chaos`. None of these targets is met.

| Missed | Target | Median before | Median after | Quiet | What stands in the way |
| --- | --- | --- | --- | --- | --- |
| `peak` | 2,000 | 55,710 | 17,088 | 11,252 | Late answers on shared cores. Only 1,012 were denied, against a target of 300. |
| `shock` | 8,000 | 179,628 | 76,412 | 58,408 | Late answers, and the fall itself. An unsafe trial with no guard at the gateway [still denied 38,000](bearing-the-move.md#ceilings). |
| `day` | 35,000 | 464,472 | 206,753 | 206,753 | Three waits of about 15 ms [make the word overdue](two-words.md#what-was-left), and it then [charges the worst swing on all that is leased](bearing-the-move.md#what-is-left). Nearly as many lack budget: 5.6% of orders ask for a loan. |
| `full` | 10,000 | 224,193 | 137,395 | 22,992 | Late answers, then `budget_elsewhere` |
| `chaos` | 30,000 | 270,683 | 131,751 | 67,149 | [Its fall](warm-takeover.md#what-chaos-loses), as on `shock`, and faulty gateways' own orders |

- [More shards gain nothing on one machine](many-shard-node.md#on-one-machine), as the agents are what is short. They used 7.4 to 7.7 cores in the quiet runs, against targets of 5 at `peak` and 6.5 on `day`.
- Where loans are slow, [every split that was tried](placing-budget-far-away.md#what-any-split-must-lose) loses tens of thousands on `day` and `full`.
- The slowest failovers took 406, 193 and 142 ms, against 1,008, 1,174 and 588 before. [Pauses and cuts can miss their 300 ms](warm-takeover.md#the-first-200-ms). `lease_expired` still refused 205,141, 125,180 and 69,880 orders of `chaos`, and the report does not say whose.
- Not measured: `full` on even seeds, `fragmentation`, fewer gateways, 4M orders/s, and recovery from an overload.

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
