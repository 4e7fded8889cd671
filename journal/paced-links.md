# Pacing every link

## The question for separate machines

With a machine for each of 60 gateways, a round trip of 1.3 ms became 11 to 26 ms under load. Is that the packets' queue, or the leader's turn? Does holding small writes back help, and at what gap?
And whose stall makes prices stale: the feed's, a relay's or the gateway's own? One machine could not tell, as its packets cost next to nothing.

## What they showed

76 virtual machines: 60 of three cores, and 16 of four. Single runs of 6 s, on seeds 7511 and 7513. The hosts stole 0.1 to 1.5 cores from each, so only large steps and repeated ones mean anything.
The trial wrote to a link at most once in twice its queue's delay plus its least round trip, which was nearly always the cap of 5 ms. Per million:

| | Denied | Of which `prices_stale` | Packets/s out: gateway; exchange; leader | TCP's round trip at a gateway, ms |
| --- | --- | --- | --- | --- |
| `peak`, not paced; the same with Cubic for BBR | 219,938; 115,277 | 45,714; 19,455 | 4,745; 11,715 to 21,721; 20,124 | 9.7; 11.0 |
| `peak`, paced; with Cubic | 37,586; 94,675 | 6,983; 14,560 | 3,190; 11,655; 19,417 | 8.0; 8.3 |
| `full`, not paced | 606,801 | 90,049 | 4,717; 24,033; 26,354 | 12.1 |
| `full`, paced; with Cubic | 437,719; 389,310 | 10,397; 6,583 | 3,627; 12,807; 23,013 | 7.9; 12.1 |
| `full`, only gateways' links paced, with Cubic | 474,297 | 11,912 | 3,517; 14,760; 22,117 | 10.1 |

Three of the runs lost a leader with no fault given, the first and third of `peak` among them.

- **It is both.** TCP alone took 8 to 12 ms, and a leader's turn 7 ms at the median. A tunnel took about 1.1 cores on each central machine.
- **Pacing mostly relieves exchanges and gateways.** A leader that turns 126 times a second is paced already. It will matter more as leaders get quicker.
- **What is left is not TCP's.** Loans by UDP are 6,000 to 19,000 packets a second at a ledger, and 1,000 to 2,000 at a gateway. A gateway's twelve paced links make 2,300 at this gap, and prices 400.
- **Prices were stale for all three reasons,** but most was lost to [rough changes of feed](two-feeds.md#on-crowded-hosts). Each feed shared its tunnel with an exchange, because only that let the audit tell its clock.
  The bench now reads every clock before and after a run, so feeds stand apart. That is the bench's gain, and not the system's.

## The rule

It is written once, in the runtime, from the round trips that TCP has timed. So it needs no message and no setting.

| Option | Outcome |
| --- | --- |
| Each sender's own pace, as relays have | Not built. Relays gain by it because prices conflate. Orders, reports and records don't, so one rule below them all does as well. |
| Nagle's algorithm | Not built. It waits for an acknowledgement, which a silent peer delays by 40 ms, and on fast links too. |
| Twice the queue's delay, plus the distance | The trial. TCP's round trip counts half of the peer's gap, so this ends at the cap on any slow link, even an empty one. |
| **The queue's delay, up to four round trips and 5 ms** | Chosen. Under 250 us of round trip, nothing is held. |
| Only gateways' links, or those and exchanges' | Landed first, as every update waits for a save. But a quick leader sent its keepers 5,000 appends a second, and filled its own tunnel. The last table has it. |
| Cubic in place of BBR | No difference that these runs can show. |

## On mock machines

`bench --mock-machines` brings the problem to one machine. Each node has a network namespace and a TUN device, since the kernel here has no `netem`, and since a delay inside the runtime would
hide TCP's acknowledgements and its clock. Running each machine's own `bench --hosts` in a namespace was rejected: 76 generators at once would take minutes.

`full` with 12 gateways, 200,000 orders/s and 3,000 accounts, for 4 s on 32 cores, in turn. Denied per million on seeds 7531, 7533 and 7535, with the cores that the host stole:

| Paced | 1.3 ms, and 20,000 packets/s a machine | 2 ms, with packets free |
| --- | --- | --- |
| Nothing | 347,296 (10.5); 334,711 (1.6); 332,222 (1.0) | 134,863 (8.3); 64,910 (2.6); 56,784 (1.8) |
| Gateways' and exchanges' links | 196,615 (10.5); 150,126 (0.9); 182,628 (1.7) | 109,275 (7.2); 52,580 (0.6); 56,615 (1.8) |
| **All but prices'** | 111,730 (4.5); 100,597 (1.9); 163,117 (0.8) | 86,362 (4.3); 59,916 (1.8); 84,024 (4.2) |

Unpaced, the first column fails for the same causes as the real machines: `price_move`, and then `budget_elsewhere`. Pacing takes the first from about 200,000 to 1,320, 1,953 and 78,929.
The second column was to show what pacing costs where it can't help. It follows the stolen time, and shows nothing else. With only gateways' links paced and 16,000 packets a second, two seeds gained a tenth.

**The whole firm does not fit.** With 60 gateways at 2M orders/s, both builds lost their leases and denied over 93%, and fills of the paced one were up to 3.6 s late, which the audit counts as violations.
Six carriers were too few for 220,000 packets a second, on cores that they shared with the agents.

## Fewer bytes, and a pace for each kind of link

[A second look](where-the-time-goes-on-separate-machines.md#a-second-look) found leaders, keepers and relays still at 50 to 80 MB/s. What the nodes of a small `day` wrote to their sockets was recorded, and compressed in pieces of 2 to 60 kB. The part that is left:

| Link | Without its zero bytes | LZ4 | LZ4 with the link's history | Zstandard, level 1 |
| --- | --- | --- | --- | --- |
| Leader to gateway | 0.70 | 0.55 | 0.49 | 0.46 |
| Gateway to leader | 0.50 | 0.40 | 0.38 | 0.38 |
| Gateway to exchange; back | 0.47; 0.59 | 0.44; 0.49 | 0.41; 0.41 | 0.26; 0.31 |
| Gateway to keeper; leader to keeper | 1.08; 0.73 | 0.76; 0.66 | 0.72; 0.60 | 0.64; 0.54 |
| Relay to gateway | 0.72 | 0.93 | 0.77 | 0.65 |
| MB/s on one core | not timed | 500 to 1,700 | not timed | 190 to 390 |

**Plain LZ4 was chosen, on links that gather.** It needs no state and no new layout of any message, and gives about what terms of 7 bytes would have. Zstandard would take a fifth of a leader's front.
Prices don't compress, so they got [a shorter tick](price-traffic.md#four-bytes-and-fewer-pings). The cost: a packet's length now depends on its contents, which tells a little to someone who can both send orders and watch the firm's own network.

One cap of 5 ms had held a leader's appends and an exchange's fills as long as any gateway's report, though those links are few. They now wait at most 1.5 ms. A gateway's saves wait up to 12 ms, at one and a half times the queue, unless answers wait for them.
And a report that waited for its packet was up to a gap old when it left. A gateway now makes it when the link opens (`Host::is_holding`), so that several become one.

| Other option | Outcome |
| --- | --- |
| Fixed gaps on any slow link | They were the trials in [the third look](where-the-time-goes-on-separate-machines.md#a-third-look). They hold messages on an idle link too, where today a gap in prices counts within 5 ms. |
| 8 ms for orders | An exchange wrote 8,900 times a second in place of 12,000, and its fills were no sooner. Every order would reach its venue later. |
| A word in every beat on a slow link; a quarter as many asks; Reno | Nothing that those runs can show. |
| One report and one message for each ledger node | Not built. A node's shards already share a connection and its packets, and at full size a node leads one shard. |
