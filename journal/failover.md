# A failover in the middle of a shock

`chaos` kills a shard's leader 50 ms into the fall, with a keeper away too. A standby should grant again
within 500 ms. At plain peak it took 295 to 406 ms, and in `chaos` 522 to 1,691.

## Where the time went

We logged each step. The silence that proves a leader gone is 220 ms, whatever the load. The rest is about
eight turns of the successor's event loop, and that node was leading a shard of its own through the same
storm, with turns of 20 to 60 ms. A node that had taken over kept the shard, so late in a run one thread led
all three.

## Options

`chaos --seconds 8`, 60 gateways, seeds 6001 to 6003, alternately on one 32-core machine:

| | `failover_ms_max` | `shock_yield_1s` | Missed per million |
| --- | --- | --- | --- |
| Three nodes, each leading one shard | 733; 563; 639 | 0.69; 0.67; 0.73 | 136,521; 113,962; 101,429 |
| Six nodes, of which three only stand by | 411; 394; 286 | 0.80; 0.72; 0.82 | 100,750; 106,419; 103,882 |

Both have nine replicas, so they do the same work on the same cores. Six nodes are now the advice, and what
`bench` runs. Three still work (`--config`), and there a crowded node hands shards back. A thread for each
shard inside one process would do the same as six nodes, with a second way to address a replica. Not built.

Handing back has a trap: the shard's own node may reach the keepers but not the gateways. It is therefore
told to expect them, gives the shard up within 400 ms if they don't come, and then declines for a minute.

## What else we found

**Healthy leaders handed over.** A gateway counted as deaf 250 ms after an update was *queued*, but updates
wait for the journal. With slow keepers all gateways looked deaf, and leadership went round. The time now
counts from when the update leaves.

**Checkpoints stopped the leader next door.** One is 22 MB, and was encoded and copied twice in one turn. We
take that for the 0.8 s stall of an earlier minute at 4M orders/s, though we never caught it in the act. A
checkpoint is now drafted 32 accounts at a time, in the same format.

**Three cold replicas.** One seed took 2,559 ms. A deposed leader must drop its books and replay from a
checkpoint, at about 25 MB/s, and there was one only every 256 MB. By the logs, all three replicas had been
deposed within four seconds, one of them by a hand-back. With a checkpoint every 16 MB that seed took 378 ms.
Leaving most of them to the node that leads nothing, and using their memory again, then took the median
fill lag from 6.3, 7.2 and 5.0 ms to 5.2, 4.9 and 4.5.

## What failed

Putting the simulated exchanges on the same shared cores as the ledgers looked harmless in runs of 8 s. In
runs of 20 s, fills were up to 3.2 s late, four reclaims of eight took over 2 s, and one run had 9,111
violations. An exchange needs nine tenths of a core. Once behind, its turns grew long, and it sent only one
batch in a turn, so it never caught up. It now sends all that is due, and has its core back.

## What is left

On a host that took cores away for 10 to 100 s in each run, failover was over 500 ms in three runs of six,
and reclaim over 2 s in five. In one more run there, saving stopped for over 2 s. The same commit met both
targets on three of those seeds on another host. In the final ten seeds, one failover took 2,115 ms, because
a restarting keeper must hear from both peers and one of them was paused. Two keepers out of three is more
than the design covers; five copies would cover it. Of three more seeds, 7500 took 854 ms on a quiet host. We kept
no logs of it, and it is the next thing to trace.
