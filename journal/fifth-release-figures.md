# Figures of release 0.5.0

[Performance](../docs/performance.md) has today's figures, and the method. Here "the release" is 0.4.0. The runs on separate machines are older still.

## Valid orders missed, per million

Commit `66ae897`, run in turn with the release `1fbdca7`, each under its own bench and audit. The runs took 10 s, so `day` moves twice as fast as at its default length.
Each cell has seeds 7601, 7603 and 7605, in that order. The last three workloads are from `51a276c`, with 7501, 7503 and 7505. Nothing was tuned on them. The bench has three shards and twelve check cores.

| Workload | Missed | Denied | Late with an empty check | Approved, millions |
| --- | --- | --- | --- | --- |
| `peak` | **12,873; 13,184; 11,998** | 729; 468; 456 | 4,825; 7,399; 4,079 | 20.0; 20.0; 20.0 |
| `peak`, release | 11,771; 11,712; 13,496 | 283; 225; 659 | 4,520; 3,805; 6,830 | 20.0; 20.0; 20.0 |
| `peak --credit-used 0.8` | **34,913; 36,488; 30,199** | 17,749; 20,433; 15,278 | 4,772; 5,643; 5,886 | 19.6; 19.6; 19.7 |
| The same, release | 39,823; 25,976; 24,678 | 24,362; 12,023; 10,142 | 6,290; 6,433; 4,893 | 19.5; 19.8; 19.8 |
| `shock` | **90,980; 73,210; 78,444** | 64,694; 52,468; 58,225 | 10,338; 3,352; 4,693 | 20.3; 20.7; 20.5 |
| `shock`, release | 77,299; 56,122; 55,776 | 51,894; 32,218; 35,262 | 5,234; 7,151; 7,642 | 20.5; 21.2; 21.0 |
| `day` | **235,162; 145,439; 158,697** | 201,025; 123,136; 138,260 | 5,865; 3,265; 5,776 | 16.0; 17.5; 17.2 |
| `day`, release | 237,937; 115,129; 109,157 | 207,447; 93,125; 86,663 | 4,865; 6,396; 11,403 | 15.9; 18.1; 18.3 |
| `chaos` | **134,721; 163,168; 141,235** | 109,254; 144,424; 122,908 | 5,458; 3,033; 8,547 | 19.3; 18.7; 19.0 |
| `chaos`, release | 104,081; 129,262; 120,084 | 85,586; 105,386; 101,523 | 7,927; 10,597; 6,844 | 19.8; 19.6; 19.5 |
| `full` | **120,947; 74,927; 112,199** | 95,222; 53,658; 85,380 | 5,488; 10,218; 5,981 | 18.1; 18.9; 18.3 |
| `full`, release | 75,901; 50,565; 69,000 | 55,782; 30,475; 49,526 | 4,063; 5,686; 5,297 | 18.9; 19.4; 19.0 |
| `fragmentation` | **24,875; 15,068; 28,394** | 5,351; 1,422; 7,572 | 10,257; 9,881; 13,608 | 19.9; 20.0; 19.8 |
| `fragmentation`, release | 18,241; 19,131; 21,045 | 2,136; 2,141; 3,084 | 7,164; 7,639; 5,536 | 20.0; 20.0; 19.9 |
| `hostile` | **769,790; 747,190; 757,266** | 728,075; 706,101; 709,204 | 10,201; 3,872; 8,931 | 5.4; 5.9; 5.8 |
| `hostile`, release | 782,159; 778,347; 726,158 | 740,269; 737,446; 688,215 | 6,497; 5,335; 7,994 | 5.2; 5.2; 6.2 |

- In a moving market, agents and leaders fill their cores and fall behind. Most denials are then `price_move`.
  The journal has where the time goes, for [a turn](a-turns-fixed-cost.md), [an order](cost-of-an-order.md) and [ledgers](ledger-cost.md).
- At `peak` most of what is missed is late, as five check threads take turns on each core.
- **More is missed than in the release:** on every seed of `shock`, `chaos` and `full`, and on two of three at `peak`, with credit limits, on `day` and in `fragmentation`. That is [the cost of its fixes](cost-of-the-fixes.md#all-of-050-against-040).
- On simulated time, where CPU costs nothing, the journal has what [lending by scenario](lending-by-scenario.md) and [home gateways](home-gateway.md) gain, and what [far ledgers](swing.md) cost.

## Targets

Medians of the runs above.

| Figure | Workload | Target | Measured | `1fbdca7` | |
| --- | --- | --- | --- | --- | --- |
| `missed_ppm` | `peak`; `chaos`; `shock`, `day` and `full` | 6,000; 30,000; 15,000 | see above | | missed |
| `denied_valid_ppm` | `peak`; `day`; `full` | 150; 2,000; 3,000 | see above | | missed |
| `asked_ppm` | `peak` | 10,000 | 4,558 | 4,517 | met |
| `hot_account_yield` | `fragmentation` | 0.99 | 0.83 (0.77 to 0.96) | 0.93 | missed |
| `shock_yield_1s` | `shock` | 0.99 | 0.66 (0.61 to 0.68) | 0.80 | missed |
| Approvals over the true limit after 5 ms | all but `hostile`, summed | 0 | 0 | 0 | met; [other runs](../docs/known-issues.md) had some |
| The same, by seed | `hostile`, which loses a gateway | | 592; 4,868; 31 | 641; 2,199; 77 | only 50 ms are promised, and were kept |
| `local_check_ns` p50, with cores shared | `peak` | | 543 | 491 | |
| `local_check_ns` p99 | `peak`; `shock`; `day` | 2,000 | 1,975; 3,087; 3,519 | 1,815; 3,071; 3,375 | met at `peak` |
| `local_check_ns` p99.9 | the same | 10,000 | 6,559; 6,463; 7,103 | 5,855; 6,975; 6,879 | met |
| Cores used by agents | `peak`; `full` | 2.7; 4 | 7.0; 8.2 | 6.8; 8.1 | missed |
| Cores used by ledgers, standbys too | `peak`; `full` | 1.5; 2.5 | 3.5; 3.7 | 3.4; 3.7 | missed |
| `risk_runs` | `peak` | 60 | 11 | 14 | missed |

## Failover

Each run's slowest, in the runs of `chaos` above, with three ledger nodes for each of three shards, in a centre of six cores.
A leader that is paused or cut off is replaced only after 200 to 280 ms of silence.

| | Promise, ms | Measured |
| --- | --- | --- |
| From a leader's loss to its successor's first lease | 500 | **1,149; 1,337; 1,066** |
| From a gateway's death to its reclaim | 2,000 | 1,711; 1,736; 1,461 |

Most of a failover goes to [reading every gateway's first report](bugs/failover-timed-too-short.md).
A firm at peak load needs [a standby that leads no other shard](../docs/operations.md), as `init` provides. With three nodes in all (`35f10c8`, seeds 9941 to 9950), reclaims took 1,699 to 3,162 ms, and 324,000 to 484,000 valid orders per million were missed.
[The journal](failover.md) has single faults in a calm market.

## Separate machines

**On a slow network, most of a wild day's orders are refused, and nearly all if the centre's links are full.** These are single 10 s runs of `0274a64` on virtual machines
([commands](../docs/internals/benchmarks.md#several-machines)), with every order audited and no violations. Each of the 60 gateways had a machine of two cores. The centre had five of eight
cores, or those and thirteen of four, which gives each leader, keeper, relay and exchange its own. Traffic went through tunnels that use the machines' cores, and are
full at about 50,000 packets a second. Processors can differ by a factor of two.

Per million; `day` is on seeds 9721, 9722 and 9723, in that order. Nothing was tuned on them.

| Workload | Centre | Settings | Missed | Denied | Late |
| --- | --- | --- | --- | --- | --- |
| `day` | 5 | default | 980,696; 988,509; 997,415 | 978,395; 987,344; 997,147 | 68,000 to 98,000 |
| `day` | 18 | default | **747,605; 771,506; 799,903** | 681,172; 712,180; 740,741 | 259,000 to 271,000 |
| `day` | 18 | `tick = "3ms"`, `loan_wait = "0s"` | 325,457; 451,557; 276,942 | 244,212; 383,121; 185,002 | 114,000 to 121,000 |
| `day`, 9721 | 18 | those, `blind_max = "100ms"`, `price_grace = "40ms"` | 231,489 | 130,830 | 117,749 |
| `chaos`, 9724 | 18 | default | 282,770 | 115,208 | 206,693 |

| Centre | Idle round trip at p50, ms | To a leader under load: p50; p99 | Most denials |
| --- | --- | --- | --- |
| 5 | 1.6 to 1.8 | 17 to 25; 93 to 141 | `prices_stale`, as the feed shares a full tunnel with a keeper and two exchanges |
| 18 | 1.3 to 1.6 | 9 to 14; 20 to 44 | `price_move`, as gateways' reports, fills and the shards' words come late |

- At the idle round trip, any split must deny about 1,150, 950 and 250 per million on the three days. Two cores leave none to measure an empty check's lateness.
- With the defaults and a centre of 18, a leader sent the gateways 15,000 to 37,000 packets a second, against a target of 15,000, and 47 to 60 MB/s.
- With `blind_max` at 100 ms, one approval was over the true limit at its own instant, 355 ms after the tick that made it so, though within what the [audit allows](../docs/internals/audit.md#the-benefit-of-the-doubt). The other runs had none.
- `chaos` reclaimed within 1,607 ms, and timed no failover.

[The journal](price-traffic.md) has where the time and the packets go, and [earlier runs](separate-machines.md#a-centre-of-five-machines).
