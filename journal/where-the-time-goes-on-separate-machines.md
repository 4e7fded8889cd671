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

The question: what do the two words, stocks for whole bursts, paced asks and a ledger's front thread gain together on the same 76 machines, and what gives way next?
