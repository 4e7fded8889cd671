# Separate machines: the promises, but not the size

Three claims need real machines: that syncs survive a power cut, that 60 gateways carry 2M and 4M
orders a second, and that the audit can align many clocks. **Only the first has been tested.**
The plan was virtual machines on a tunnelled network, and three attempts to start 10 to 15 of them
failed. Six came up later, and `tests/promises` ran on them through real power loss: it lost no approval,
and found that an amend known only from an exchange was exported with its whole charge. What follows is the rehearsal of that run on one machine.

Every figure is from one run on a 32-core AMD EPYC virtual machine that was busy with other work, at
a load average of 28 or more. Counts of orders mean more than times.

## The rehearsal

Fifteen pretend machines each had a loopback address, a data folder and a history folder. Nodes ran
under `headroom node` and `headroom play`, then `headroom settle`, and the whole history was audited.
A fault was SIGKILL or SIGSTOP, and a killed gateway lost its ring. **A kill keeps the page cache, so
it tests no sync**, and all nodes read one clock. No partition was rehearsed.

At 63f2b3f: `shock`, 4 gateways, 3,000 accounts, 50,000 orders/s, a `tick` of 1 ms and 3 ms added to
each round trip.

| faults | orders | violations | `unacknowledged_lost` | `failover_ms_max` | `reclaim_ms_max` | worst fill lag, ms |
| --- | --- | --- | --- | --- | --- | --- |
| In turn: a gateway, a leader and a keeper killed; a gateway and a ledger paused | 1,051,079 | 0 | 12 | 285 | 1,086 | 271 |
| All but the exchanges and the feed killed for 1.3 to 1.7 s, across the shock | 649,501 | 0 | 103 | 1,717 | 2,866 | 1,754 |

The second row's times include the outage.

It showed three gaps in the tools:

- A cluster needs the workload's reference files on every machine, and `generate` wrote them only
  along with every order. `generate --reference-only` takes 0.6 s on two cores for a 60M-order workload.
- Late answers had no floor to be read against. `play --floor` gives each gateway its own.
- We assumed that only a gateway's history had to outlive its machine. Deleting a leader's along with
  its disk gave 5,445 false `stale_approval`s, since only the leader traces its renewals. Excusing them
  would blind the audit at a failover, so the rule stays and the history must be copied off first. A
  shorter run that did so was clean.

## The three answer settings

At 25e4fc8. The second run of each setting wipes three gateways in turn, each for 0.5 s. All audits
were clean.

```
headroom bench peak --gateways 4 --rate 130000 --tick-rate 50000 --seconds 9 --risk-cores 2 \
  --round-trip-ms 3 --answer-when SETTING [--faults wipes.csv]
```

| setting | answer p50 | answer p99 | `denied_valid_ppm` | `late_ppm` (floor) | wiped: `unacknowledged_lost` | wiped: outcome unknown to the client |
| --- | --- | --- | --- | --- | --- | --- |
| `recorded` | 279 ns | 4.2 ms | 11,697 | 59,059 (1,103) | 87 | 0 |
| `copied` | 3.8 ms | 13.4 ms | 11,178 | 985,792 (11,689) | 0 | 167 |
| `saved` | 4.3 ms | 7.7 ms | 10,403 | 985,758 (570) | 0 | 228 |

The stricter settings lose no approval, but every approval is late, and the orders that were waiting
at the crash end with an unknown outcome. On this disk `saved` costs only 0.5 ms more than `copied`.
The tails follow the machine's other work: nothing makes `copied` slower than `saved`.

The same six runs without added delay were clean too, but in five of them an empty check was late
for over half of the orders, so their times say nothing.

## More gateways and more shards

At 63f2b3f: `peak` for 8 s at only 300,000 orders/s and 100,000 ticks/s, 12,000 accounts, a `tick` of
2 ms and a 3 ms round trip. Check threads slept between orders and the load average passed 300, so
late answers are left out. All audits were clean.

| gateways | shards | `denied_valid_ppm` | `yield` | refill messages/s | cores of a ledger node: mean, most | fill lag p99, ms | `saved_us` p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 15 | 3 | 12,300 | 0.994 | 12,150 | 0.29, 0.29 | 15 | 15,990 |
| 60 | 3 | 17,640 | 0.985 | 27,130 | 0.33, 0.53 | 62 | 31,720 |
| 120 | 3 | 24,770 | 0.973 | 34,710 | 0.41, 0.41 | 213 | 89,130 |
| 60 | 1 | 17,800 | 0.985 | 9,153 | 0.24, 0.58 | 67 | 23,330 |
| 60 | 6, on 6 nodes | 17,070 | 0.985 | 48,790 | 0.29, 0.42 | 49 | 25,690 |

- Orders denied with room double from 15 to 120 gateways, and over 99% are `budget_elsewhere`. Some of
  that growth may come from the starved processes.
- At this rate more shards deny no fewer orders. Six send five times the messages of one, and the
  busiest ledger node still uses 0.42 cores against 0.58.
- The shared machine gave out before any node did, so these runs don't show what limits a real cluster.

## Still to run

Real power cuts of a gateway, a leader, a keeper and all machines; a destroyed keeper and ledger;
partitions; 60 gateways at 2M and 4M orders/s; and the two tables above on a real network.
[benchmarks.md](../docs/benchmarks.md#several-machines) has the commands.
