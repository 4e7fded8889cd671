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
