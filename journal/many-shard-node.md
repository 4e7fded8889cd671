# One node with a thread for each shard

A leader is one thread, and it is still full on a wild day. More shards would give it room, but each was a process that followed prices and talked to every gateway.
The aim was that eight shards cost the agents no more than three, and the ledgers at most 1.3 times the CPU. Before the [beat](leader-turns.md) they took 2.5 times.

## What grows with the shards

One shard with a third or an eighth of a firm's accounts, multiplied by three or eight. It had 60 gateways on simulated time, and 0.6 of its leader's real CPU time
[was charged to its clock](../experiments/leader_pays.patch). These are single runs of 2 s, on seed 7305 and a crowded machine, with no sockets, TLS or standbys.

| In cores | `peak`: three; eight | `day`: three; eight | Why it grows |
| --- | --- | --- | --- |
| Levelling | 0.36; 0.48 | 0.57; 1.28 | Each shard has a third of a core for it, and on `day` uses much of that. |
| Reports | 0.33; 0.40 | 0.51; 0.72 | Each gateway reports to each shard, mostly just to confirm. |
| Writing and sending | 0.27; 0.32 | 0.30; 0.48 | An update and a word for each gateway and beat |
| Prices and the rest of a round | 0.27; 0.56 | 0.27; 0.80 | The same work in every shard |
| Looks, their reviews and fills | 0.45; 0.48 | 0.99; 1.20 | It hardly does. |
| All | 1.75; 2.46 | 2.72; 4.78 | **1.4 and 1.8 times** |
| Messages to gateways, thousands a second | 145; 350 | 139; 451 | |
| Terms sent, millions a second | 0.31; 0.33 | 1.1; 1.3 | |
| A turn's p99, in ms | 0.7; 0.3 | 2.9; 0.9 | |

So eight shards give the short turns that are wanted. What is sent about accounts grows little, and the messages that carry it grow threefold.
Through shared memory an agent hardly notices their number. Between machines each is a packet, and a leader spent 0.15 of its core in `send`.

Without the growth of the first four rows, eight shards would take about 1.15 times what three do on `day`. Levelling is a third of all the growth, and needs no threads:
its share should be the node's, and not each shard's.

## What was built

A front with the connections, and beneath it shards that are unchanged `Node`s, on [threads or not](../docs/internals/architecture.md#a-ledger-node). No message between nodes changed but `Sounding`.

| The first design | What was built, and why |
| --- | --- |
| The front keeps the beat, and makes one frame for each gateway. | Frames stay each shard's. They share a connection, and so its writes and its [pace](paced-links.md). Through shared memory a frame costs an agent about 1.5 us. |
| One report to a node | Not built, for the same reason. |
| Two rings for each shard | Three buffers that the threads swap. A frame may have 128 MiB, and no ring's size suits both that and the cache. |
| Three nodes with every shard, and one that gathers the leaders | Leaders stay spread. Three nodes are three peers already, a lost one is a third of the shards, and no link carries all. |
| Levelling's share is the node's, divided by what is due. | Divided equally among the node's leaders. |
| Prices are decoded once. | They are followed and proved once. Each shard applies the changes to its own board, for 0.01 cores. |

A keeper's answer names only a random client number. Five bits of every number that a shard draws now say which shard it is, so the front needs no table.

## On one machine

`day`, seed 8301, for 5 s on a 32-core machine. Single runs, before busy accounts had a word of their own. Further cores came from the check threads, whose answers were then later.

| Shards; nodes | Leaders' cores | Denied; missed, thousands per million | Ledgers' CPU | Terms sent, M/s | Agents' time on prices |
| --- | --- | --- | --- | --- | --- |
| 3; 9, twice | 3 | 331; 362 and 271; 292 | 3.6 | 1.8 | 2.4 |
| 3; 3, with threads | 3, shared with the fronts | 366; 388 | 3.4 | | |
| 8; 3, with threads | 3 | 475; 490 | 3.7 | 1.3 | 3.8 |
| 6; 3, with threads | 6 | 324; 371 | 5.8 | | |
| 8; 3, with threads | 8 | 369; 486 | 7.5 | 2.5 | 4.4 |
| 8; 24, as before | 8 | 419; 497 | 8.8 | 6.0 | 4.4 |
| 3; 9, with 14 cores for agents and not 9 | 3 | 183; 302 | 3.7 | 1.4 | 1.8 |

The agents' last column includes their wait for a core.

- **On one machine more shards gain nothing,** with threads or without. The agents are what is short.
- Sharing levelling by node took eight shards' terms from 6.0 to 2.5 million a second, and their budgets from 313,000 to 76,000, which is what three send.
- The ledgers took twice the CPU of three shards, and not 1.3 times. Leaders fill the cores that they get: reviews after looks went from 143,000 a second to 296,000.
- An agent works out what each shard's word allows in every turn, and that grows with the shards whatever carries the words.
- The three fronts took 0.4 to 0.6 cores, most of it in waking and sleeping. That is why a node that reaches its gateways through shared memory, and leads one shard, has no threads.

**Too few cores make threads worse than one thread.** With six shards on four crowded cores, one thread for each node kept its six leaders. Threads had 41 elections, and 18 processes had 51.
With eight threads on three cores at full size, leaders still changed while the bench read the books, which it then reported as `leaked_budget`. So a node takes threads only if its machine has the cores.

## On separate machines

The questions: with a machine for each of 60 gateways, where a leader's thread also does its sockets and TLS, does a front's thread deny fewer orders? Do eight shards? And what else shortens the word's way?
One machine has neither those links nor those idle cores.

76 virtual machines, as [before](where-the-time-goes-on-separate-machines.md), on crowded hosts: an empty check was late for 14 to 21% of its orders. Single runs of 6 s, with four shards on twelve nodes unless said. None had a violation.
A star marks a run in which a leader changed with no fault given.

| Denied, thousands per million | One thread | With a front's thread | 8 shards, 4 nodes | 8 shards, 8 nodes |
| --- | --- | --- | --- | --- |
| `day`, 8311 | 561* | 572* | 877* | 747* |
| `full`, 8313 | 249 | 211 | | |
| `peak`, 8315 | 13 | 134* | | |
| `shock`, 8317 | 143* | 38* | | |
| `day`, 8321, a later build | 805* | 703*; 745* | | |

- **No gain in denials is proved.** Changes of leader decide these runs.
- A leader's median turn fell from 2 to 4 ms to about 1.2, and its p99 from 7 to 15 ms to 7 to 11 on `full`. It is still over 3 ms. The front took 0.4 cores.
- More shards lost. A machine of four cores has none idle beside a leader, a front, a lender and its tunnel. Two leaders there sent 77 MB/s, and waited for a core for 0.4 of the time.

The word's age, on `day`, 8321. Medians in ms:

| | A leader's prices | Guarded, at a gateway | Settled, at a gateway | Denied |
| --- | --- | --- | --- | --- |
| One thread | 26 | 45 | 59 | 805 |
| And leaders follow the feed itself, at a pace of at most 1.5 ms | 21 | 38 | 51 | 907 |
| And links with a ledger are held for at most 2 ms, and words are not paced | 20 | 40 | 54 | 646 |
| With fronts, in that order | 45, 55; 50; 24, 50 | 86, 112; 43; 50, 67 | 100, 126; 59; 66, 83 | 703, 745; 717; 481, 793 |

The first change was kept, as it took about 7 ms from the word on one thread. [The second](../experiments/ledger_links_unpaced.patch) showed nothing, and was not. Runs with fronts had one to nine changes of leader each, so their ages say little.

## Two things that the meter showed

**Every leader stood still once, for 100 to 300 ms,** in the first 1.2 s of each run, with threads or without. That is about `leader_timeout`. It was outside any message, and mostly not on a core.
It came when the bench's sixty probes first called, and the leader went from 140 connections to 200. A wrong guess was that threads delayed prices: their p99 was 220 ms against 50, but only because a shard's thread goes on sampling while its front stands still.
There are two likely causes, and both are removed. Which it was has not been shown. In eight later runs on such machines, a leading front's longest turn was 11 to 59 ms, and no leader changed while orders were played.

- A process with threads waits for the kernel whenever its table of descriptors doubles. That took 13 to 32 ms on one machine, at descriptors 256, 512 and 1,024. A node now grows the table before it has threads.
- One turn did every handshake that was waiting. Now they get 1 ms, or as long as the node took in between.

**A fifth to two thirds of the fills came by a detour,** with no fault given. [An exchange that starts late causes that,](bugs/detour-after-an-exchange-returns.md) and it is only partly fixed.

## What is left

- An agent's work for each shard's word, and a leader's reviews, are what grow with shards. Until they don't, found with three or four.
- Two thirds of what a leader sends gateways is terms and bounds, at 16 bytes each, and most go twice. They would pack into about 7.
- A front reads and writes on one thread. Its longest ordinary turns were 3 to 7 ms.
