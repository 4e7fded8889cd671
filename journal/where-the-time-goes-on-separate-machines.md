# Where the time goes on separate machines

The question: with a machine for each of 60 gateways, what do paced links, two feeds, the leader's beat and quieter accounts gain together, and what gives way next? One machine can't [mock that size](paced-links.md#on-mock-machines).

76 virtual machines: 60 of three cores and 16 of four, with an idle round trip of 1.0 to 1.8 ms (3.6 before one run). Default settings, four shards, 2M orders/s for 6 s, and an eighth of the accounts audited.
*Before* is 3fc5d14's behaviour, and *after* is 8d92cd9b. They ran in turn, on seeds that were named beforehand. **No run had a violation, or an approval over the true limit.**
Part of the gain is the bench's own: *after* has two feeds, and neither shares a machine with an exchange. That was not measured apart.

## Valid orders denied, per million

| Workload | Seeds | Before | After | The limit | Cores stolen, of 244: before; after |
| --- | --- | --- | --- | --- | --- |
| `peak` | 7541 to 7543 | 12,854; 12,421; 7,487 | 6,391; 7,274; 5,226 | 1 | 14 to 17; 11 to 12 |
| `shock` | 7544 to 7546 | 56,755; 65,727; 132,531 | 45,878; 37,053; 60,279 | 60 to 670 | 16 to 17; 12 to 13 |
| `day` | 7547 to 7549 | 475,219; 442,981; 685,391 | 447,654; **453,314**; 518,413 | 460 to 1,280 | 11 to 15; 10 to 14 |
| `full` | 7551 | 435,750 | 248,197 | 900 | 17; 12 |
| `chaos` | 7552 | 314,368 | 251,804 | 180 | 16; 12 |

The limit is what any split of the room must deny at the idle round trip. Nothing is within twice of it. Less was stolen from *after* in every pair, perhaps because its tunnels had less to do.
`chaos` failed over in 840 and 811 ms, and reclaimed in 3.6 and 2.3 s. A leader stepped down with no fault given in six of the ten other runs before, and in four after.

| Of those, after (and before) | `prices_stale` | `price_move` | `budget_elsewhere` |
| --- | --- | --- | --- |
| `peak`, median | 812 (2,933) | 739 (1,090) | 3,676 (3,737) |
| `shock`, median | 2,284 (5,808) | 33,391 (44,177) | 11,150 (8,418) |
| `day`, median | 1,359 (4,510) | 273,528 (400,093) | **203,250** (63,993) |
| `full` | 1,222 (54,572) | 58,664 (271,947) | **188,310** (109,231) |

**Prices now keep coming, and what `price_move` gave up has mostly gone to `budget_elsewhere`.** Either orders that pass the guard now meet the next obstacle, or leases that follow use are too small where a loan takes 10 ms. These runs can't tell which.

## One order

| After | Check, p50 | Answer: p50; p99 | Late per million (an empty check's) | Saved: p50; p99 |
| --- | --- | --- | --- | --- |
| `peak`, 7541 | 0.39 us | 0.76 us; 3.0 ms | 61,494 (116,666) | 13; 39 ms |
| `day`, 7547 | 0.67 us | 1.2 us; 4.3 ms | 97,710 (129,467) | 16; 36 ms |

Before, the two p99s were 8.5 and 4.9 ms. Lateness fell in every pair, and is the hosts': an empty check has more.

| Per million of a gateway's orders, after | Half of the machines | 90% | The last | Correlation with its stolen time |
| --- | --- | --- | --- | --- |
| `peak`: late | 37,968 | 122,878 | 302,979 | 0.87 |
| `peak`: refused | 4,344 | 7,271 | 191,703 | 0.73 |
| `day`: refused | 482,480 | 553,073 | 592,672 | 0.23 |

So on `peak` the last machines are last because their hosts stall them. On `day` there is no tail: all wait for the centre alike.

## What the machines did

`day`, 7547, before; after. Cores, for each role's median machine. The main thread is the agent's on a gateway.

| | Computing | In system calls | Waiting for a core | Tunnel and kernel | Packets/s out | MB/s out | TCP's round trip, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Gateway | 0.13; 0.14 | 0.07; 0.07 | 0.21; 0.21 | about 0.35 | 4,811; 4,031 | 4.7; 4.5 | 11.3; 6.2 |
| Leader | 0.71; 0.60 | 0.15; 0.15 | 0.07; 0.20 | 1.5; 1.4 | 23,605; 25,569 | 49; 43 | 11.2; 11.6 |
| Exchange | 0.32; 0.34 | 0.24; 0.18 | 0.08; 0.20 | 1.2; 1.2 | 43,852; 19,697 | 13; 13 | 10.3; 5.4 |
| Keeper | 0.19; 0.24 | 0.16; 0.19 | 0.28; 0.32 | 1.3; 1.5 | 12,734; 13,507 | 16; 15 | 8.3; 6.0 |
| Relay | 0.21; 0.26 | 0.16; 0.18 | 0.11; 0.12 | 1.3; 1.2 | 16,517; 21,323 | 72; 86 | 8.0; 7.8 |

The rest of a main thread's time is idle. Time on disk was not measured. A gateway's tunnel was seen only once, on `peak`.

| Age, after, in ms: p50; p99 | `peak` | `day` |
| --- | --- | --- |
| A gateway's prices | 9; 19 | 10; 21 |
| A leader's prices | 12; 24 | 19; 37 |
| A leader's turn | 0.4; 5.8 | 1.3; 14 |
| What the shard has settled, at a gateway | 38; 151 | **50**; 470 |

## What stands in the way

1. **The word is older than `blind_max`** for the median order of `day`. It crosses four hops whose round trips are 6 to 12 ms. Its p99 is not traced: leaders sent each gateway over 80 words a second, and TCP repeated next to nothing.
2. **A leader's tunnel is still full.** Pacing holds its TCP to 7,500 to 13,000 packets a second, but its lender answers 12,000 to 18,500 datagrams more, none in time for its order. Nothing paces those.
   Asks to a late lender should share a datagram, or ride in the report.
3. **Bytes.** A leader sends the gateways 15 to 23 MB/s of updates and 6 to 11 of words, and its keepers 8 to 13.
4. **Relays send more than before,** as quicker links ask for a quicker pace. On a slow link a subscriber also pings both relays every 8 ms, and each answer has prices.

The aims of 10,000 packets for a ledger node, 1,500 for a gateway, and a loaded round trip within three times the idle one are all missed: a ping to a leader took 7 to 14 ms at the median, against 10 to 19 before.
Not run: power cuts, and 120 gateways.

## A second look

The question: what do the two words, stocks for whole bursts, paced asks and a ledger's front thread gain together on such machines, and what gives way next?

The layout and settings were as above, with an idle round trip of 1.1 to 1.7 ms. *Before* is 3fc5d14 itself, and *after* is d8341d1a. They ran in turn. **No run had a violation, or an approval over the true limit,** and no failover was timed.

**These hosts were far more crowded, so the figures can't be set beside those above.** They stole 21 to 29 cores in all, against 10 to 17. In each run of *after*, two to six central machines lost 1 to 2.3 of their four. 3fc5d14 does not report that, but its exchanges and relays were stalled alike.
It denied 163,000 per million at `peak` here, and 12,000 there.

| Valid orders denied per million | Seeds | Before | After | Of those after: `price_move`; `prices_stale`; `budget_elsewhere`, medians |
| --- | --- | --- | --- | --- |
| `peak` | 8552 | 163,045 | 171,263 | 8,928; 29,455; 2,562 |
| `shock` | 8544 to 8546 | 271,907; 270,890; 275,466 | 207,159; **292,349**; 137,451 | 65,044; 64,218; 8,178 |
| `day` | 8541, 8543, 8547 | 606,056; 563,622; 848,500 | 543,669; 542,416; 562,404 | 265,128; 121,437; 83,170 |
| `full` | 8551 | 564,846 | 383,130 | 108,458; 34,055; 132,741 |

The rest is mostly orders for an exchange whose host had stalled it: 130,000 at `peak`. Every target is missed by far. `budget_elsewhere` on `day` was 76,000 to 99,000 before as well, and other refusals hide some of it, so these runs prove no gain there.
[Any split](placing-budget-far-away.md#what-any-split-must-lose) loses tens of thousands of it. Late answers fell in every pair, from 121,000 to 178,000 per million to 67,000 to 98,000.

| `day` 8541, each role's median machine: before; after | Computing | In system calls | Waiting for a core | Packets/s out | MB/s out | TCP's round trip, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Gateway's agent | 0.14; 0.16 | 0.06; 0.07 | 0.19; 0.27 | 4,063; 3,037 | 4.2; 4.1 | 14.5; 11.4 |
| Leader's busiest thread | 0.84; 0.79 | 0.12; 0.04 | 0.03; 0.13 | 19,401; 18,448 | 53; 65 | 11.8; 7.8 |
| Exchange | 0.45; 0.41 | 0.22; 0.17 | 0.19; 0.24 | 20,097; 16,083 | 10; 13 | 15.4; 24.3 |
| Keeper | 0.23; 0.27 | 0.20; 0.21 | 0.29; 0.26 | 10,783; 14,102 | 13; 13 | 10.9; 6.3 |
| Relay | 0.25; 0.28 | 0.18; 0.20 | 0.16; 0.19 | 14,015; 9,475 | 61; 53 | 13.8; 26.2 |

A leader's datagrams fell from 7,000 to 17,000 a second to 2,200 to 2,800, and a gateway sends about 150. But its TCP sends more in their place, so a ledger node still sends 15,000 to 22,000 packets a second.
A ping to a leader took 8 to 11 ms at the median, against 15 to 18 in the runs of *before* that were looked at. No leading front had a turn of over 59 ms.

On that run an answer took 1.0 us at the median and 4.9 ms at p99. Half of the gateways refused up to 569,000 per million, 90% up to 688,000 and the last 841,000. That follows each machine's stolen time, with a correlation of 0.77.

What stands in the way:

1. **Prices reach a gateway 19 to 27 ms old at the median, and 38 to 67 at p99.** `prices_stale` on `day` was 2.6 and 4.5 times that of *before* on two seeds, and a quarter of it on the third. Both relays share crowded hosts and send 37 to 78 MB/s each, with round trips of 12 to 26 ms. A gateway turns to the feed only after 750 ms of that.
2. **The word is still older than `blind_max`:** 55 ms at the median on `day`. Unseen orders are 70% of `price_move`.
3. **Leaders are full,** though their sockets have moved to another thread.

Not run: `chaos`, power cuts, and 120 gateways.

## A third look

The question: which of packets, bytes and stalls makes prices and words late, and at what gap for each kind of link are they youngest? What do compression, fewer pings and reports that are made just in time gain, each alone?
Mock machines can't tell, since what a packet and a byte cost there is our own guess, and the whole firm does not fit.

78 machines: 60 of three cores and 18 of four, with an idle round trip of 1.2 to 2.1 ms. All runs are single, of 4 or 5 s, and of 97161919 with switches. None had a violation, or an approval over the true limit.
*Lean* is LZ4, the tick of four bytes, fewer pings, reports made just in time, and 1 ms within the centre. Gaps are for a gateway's links to leaders, exchanges, keepers and relays. Times are medians, in ms:

| | Denied per million | Cores stolen | MB/s out: leader; relay | Writes/s: keeper; exchange | Prices' age: gateway; leader | Trip to a relay | Settled, at a gateway | A save |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `day` 9511, as it was, with a centre of 16 | 367,600 | 14 | 38; 82 | 10,600; 10,600 | 11.5; 20 | 5.8 | 50 | 13 |
| As it was | 658,800 | 18 | 37; 58 | 10,400; 10,200 | 14.7; 21 | 9.4 | 59 | 14 |
| Lean | 493,200 | 19 | 22; 35 | 10,300; 12,000 | 12.6; 22 | 7.1 | 59 | 14 |
| Lean, gaps of 6, 8, 12 and 3 | 572,500 | 17 | 25; 41 | 5,500; 8,900 | 9.4; 17 | 2.9 | 50 | 19 |
| That, a word in each beat, and the empty check on a tenth of the machines | 466,700 | 23 | 23; 40 | 5,700; 8,800 | 10.5; 20 | 4.2 | 55 | 18 |
| `peak` 9512, as it was | 24,500 | 36 | 26; 43 | 6,100; 6,200 | 14.7; 20 | 10.5 | 76 | 37 |
| Lean | 12,800 | 30 | 14; 34 | 5,100; 8,500 | 11.5; 16 | 5.8 | 55 | 41 |
| Lean, gaps of 3, 5, 10 and 2 | 37,300 | 33 | 13; 32 | 4,700; 9,700 | 12.6; 23 | 5.8 | 63 | 37 |
| Lean, gaps of 5, 8, 12 and 4 | 13,800 | 33 | 14; 30 | 4,900; 7,800 | 10.5; 16 | 4.7 | 46 | 31 |
| Those gaps, with no LZ4, long ticks and early reports | 13,600 | 29 | 26; 51 | 3,300; 8,100 | 10.5; 18 | 3.4 | 84 | 54 |
| Lean, gaps of 8, 8, 12 and 6, a quarter of the asks, and no gap or LZ4 within the centre | 13,700 | 27 | 22; 28 | 3,200; 7,800 | 8.4; 11 | 1.8 | 76 | 60 |

**The bytes halve and prices are 2 to 6 ms younger, but these runs show no gain in denials.** One build lost 368,000 and 659,000 per million on one seed, by which hosts were crowded. So no change's gain could be taken alone. The guess that relays made the word late was mostly wrong:

- **The word's 50 ms have many parts.** On `day`, a leader's prices are 17 to 20 ms old when it looks, of which 5 to 9 pass behind its own reading and reviews. It then waits 11 ms for gateways, since among sixty some host is always stalled. The word's way to a gateway and the doubt between clocks make the other 20.
- **A slow keeper stops the word.** A leader vouches only while its saves take under twice `price_grace`. Where hosts took two cores from two keepers, the word was 76 to 84 ms old however young the prices.
- **A host stalls a machine that uses all of its cores.** Four more runs kept every idle central core spinning, in the hope that waking them was the cost. Every such machine then lost 0.6 cores, the word was 67 to 84 ms old, and 493,000 to 612,000 were denied.
  The bench had put the risk workers beside the feeds, which so lost 0.15 cores each. They now go beside standbys. Any gain from that is the bench's own.

## A fourth look

The question: on merged main, with the lighter links and the leaders' and agents' changes, what is denied beside 3fc5d14 on the same machines? Does a power cut of a leader's machine and of a gateway's in a shock break a promise? And what gives way first at 4M orders/s on 120 gateways?

78 machines as above, with an idle round trip of 1.2 to 5.2 ms. *Before* is 3fc5d14, and *after* is d65ddf28. They ran in turn, for 5 s each, with the default settings. None of these runs had a violation, or an approval over the true limit.
The hosts stole 23 to 33 cores from *after*, and 3fc5d14 does not report that. It has one feed, and lost much to `prices_stale`, so part of the gain is the bench's. The idle trip was longer before its run in five of the nine pairs.

| Denied per million | Seeds | Before | After | Of those after: `price_move`; `prices_stale`; `budget_elsewhere`, medians | The limit |
| --- | --- | --- | --- | --- | --- |
| `peak` | 9547 | 255,086 | 30,067 | 683; 25,753; 3,632 | 3 |
| `shock` | 9544 to 9546 | 113,403; 412,889; 177,552 | 58,388; **425,633**; 132,224 | 96,852; 27,117; 12,664 | 70 to 1,800 |
| `day` | 9541 to 9543 | 659,302; 767,457; 805,921 | 351,705; 478,782; 516,623 | 332,022; 33,159; 107,261 | 130 to 5,600 |
| `full` | 9551 | 502,619 | 190,670 | 24,026; 32,504; 134,101 | 57 |
| `chaos` | 9552 | 546,738 | 532,918 | 173,085; 144,286; 13,954 | 280 |

The limit is what any split must deny at the idle round trip. `budget_elsewhere` on `day` is higher than before, at 98,000 to 146,000 against 65,000 to 86,000, since fewer orders are refused earlier. Late answers fell in every pair, from 77,000 to 118,000 per million to 57,000 to 82,000.
In the worst `shock`, hosts took 1.5 to 2.1 cores from two leaders, a keeper, a relay and a feed. `shock` also has a fifth exchange, so there the risk workers shared exchanges' machines. `chaos` failed over in 1,826 and 401 ms, and reclaimed in 1.6 and **3.0 s**.

| `day` 9541, after: each role's median machine | Cores used | Time in turns | Of that: writing; compressing | Tunnel and kernel | Writes/s | MB/s out | TCP's round trip, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Gateway's agent | 0.23 | 0.35 | 0.15; 0.01 | not told apart | 2,000 | 2.4 | 8.4 |
| Leader's own thread | 0.77 | 0.96 | | | | | |
| Leader's front | 0.47 | 0.61 | 0.25; 0.11 | 1.2 | 8,000, and 1,800 datagrams | 25 | 11.5 |
| Keeper | 0.50 | 0.57 | 0.17; 0.03 | 1.1 | 5,600 | 4.6 | 10.5 |
| Exchange | 0.62 | 0.69 | 0.21; 0.03 | 1.2 | 12,500 | 6.4 | 6.8 |
| Relay | 0.47 | 0.47 | 0.29; none | 1.1 | 15,700 | 40 | |

Time in turns beyond the cores used was spent waiting for a core, and the rest is idle. Time on disk was not measured. Writes leave out TCP's own acknowledgements, so they can't be set beside the packets of the earlier tables.

| After | Answer: p50; p99 | Prices' age in ms: gateway; leader | Settled, at a gateway: p50; p99 | Refused per million: half of the machines; 90%; the last | Correlation with stolen time |
| --- | --- | --- | --- | --- | --- |
| `peak` 9547 | 0.83 us; 4.9 ms | 12.6; 15 | 44; 109 | 5,000; 38,000; 389,000 | 0.56 |
| `day` 9541 | 1.0 us; 5.9 ms | 11.5; 21 | 50; 503 | 478,000; 572,000; 810,000 | 0.63 |

At `peak` it is the tail: five machines make 79% of the refusals. On `day` all wait for the centre.

What stands in the way:

1. **A leader's thread is still full,** and its word is 50 ms old. Unseen orders are three quarters of `price_move`. A ping to a leader takes 7 to 11 ms, against 12 to 22 before, and the aim is three idle trips.
2. **Relays still write 15,000 times a second,** and their prices are 10 to 13 ms old at a gateway. The pace that grows with the queue did not reach the 8.4 ms of the best fixed one.
3. **Budget.** It is a tenth to a seventh of `day` and `full`. [Netting](placing-budget-far-away.md#netting-within-the-check) could save an eighth of that.

### Power cuts

`shock` for 9 s on seed 9561, with `play` and `settle`. A gateway's machine lost power 0.17 s before the fall, and the first shard's leader's 0.2 s into it. Each came back after 2.4 s.
There was no violation, and no approval over the true limit, with 10 ms of doubt between clocks. The failover took 399 ms and the reclaim 1,945. 246,275 per million were denied, and 18 unacknowledged approvals were lost among the audited eighth.

**The first try, on the same seed, failed its audit:** 5,706 `undercharge`, 775 `stale_approval`, 301 `lost_approval` and 63 `leaked_budget`. It had two faults of the harness. [The second feed had no ticks](bugs/a-played-second-feed-has-no-ticks.md), and the gateway's fault was listed as `kill` though its ring was gone, which is `wipe`.
Both were mended for the second try. The violations were not traced one by one, and that history was not kept.

Not run: 120 gateways at 4M orders/s, home gateways, and second and third seeds of `peak`, `full` and `chaos`.
