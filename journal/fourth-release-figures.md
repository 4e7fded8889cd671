# Figures of release 0.4.0, against 0.3.0

[Performance](../docs/performance.md) has today's figures, and the method. Here "today" is 0.4.0, and "the release" is 0.3.0.

## Valid orders missed, per million

Commit `dc86f3c`, run alternately with the release `bcb2ba6`, each under its own bench and audit. The runs took 10 s, so `day` moves twice as fast as at its default length.
Each cell has seeds 9011, 9013 and 9015, in that order. `fragmentation` is from `df4ed46`, with 7601, 7603 and 7605. Nothing was tuned on them, and the host was quiet.

**The two benches share the cores differently.** Today's has three shards and twelve check cores, and the release's has four and nine. That is nearly all of the gain at `peak`.
On the release's plan (`--shards 4 --agent-cores 10 --centre-cores 8`), `84f4f8a` missed 25,207, 16,667 and 16,507, in turn with the release's 31,934, 14,902 and 18,424. Its agents took 6.9 cores, for 7.7.
Today's bench also [polls less often](sharing-cores.md), which takes about 4 us off the median answer under either plan.

| Workload | Missed | Denied | Late with an empty check | Approved, millions |
| --- | --- | --- | --- | --- |
| `peak` | **13,708; 14,450; 14,074** | 290; 402; 412 | 8,431; 4,632; 4,296 | 20.0; 20.0; 20.0 |
| `peak`, release | 20,562; 24,462; 21,569 | 404; 378; 315 | 9,847; 10,250; 8,865 | 20.0; 20.0; 20.0 |
| `shock` | **65,377; 92,990; 64,155** | 40,969; 67,508; 35,927 | 3,942; 7,681; 7,290 | 20.9; 20.3; 21.0 |
| `shock`, release | 55,304; 83,596; 79,158 | 29,512; 47,433; 36,141 | 8,337; 8,801; 14,427 | 21.2; 20.8; 21.0 |
| `day` | **199,368; 184,167; 166,534** | 166,187; 152,625; 140,497 | 5,144; 3,689; 22,684 | 16.7; 16.9; 17.2 |
| `day`, release | 70,601; 197,982; 100,708 | 49,479; 158,698; 76,670 | 6,180; 11,921; 15,048 | 19.0; 16.7; 18.5 |
| `full` | **123,481; 59,246; 38,791** | 94,528; 40,689; 23,172 | 10,968; 7,229; 6,353 | 18.1; 19.2; 19.5 |
| `full`, release | 96,604; 115,050; 75,649 | 75,395; 89,971; 51,201 | 7,508; 9,392; 9,765 | 18.5; 18.2; 19.0 |
| `fragmentation` | **20,489; 19,149; 23,204** | 1,949; 2,350; 2,189 | 5,789; 5,079; 7,371 | 20.0; 19.9; 19.9 |
| `fragmentation`, release | 25,123; 18,708; 26,415 | 3,233; 3,502; 3,715 | 9,170; 7,004; 7,644 | 19.9; 19.9; 19.9 |
| `chaos` | **145,471; 128,700; 147,881** | 117,604; 106,860; 117,847 | 10,404; 12,113; 6,710 | 19.3; 19.5; 19.2 |
| `chaos`, release | 202,017; 151,925; 144,915 | 159,927; 117,954; 107,972 | 6,253; 10,900; 14,463 | 18.3; 19.2; 19.4 |

- In a moving market, agents and leaders fill their cores and fall behind. About four denials in five are then `price_move`.
  The journal has where the time goes, for [a turn](a-turns-fixed-cost.md), [an order](cost-of-an-order.md) and [ledgers](ledger-cost.md).
- At `peak` most of what is missed is late, as five check threads take turns on each core.
- **`day` is worse than in the release** on two seeds of three. Three to four times as many of its orders ask for a loan.
- On simulated time, where CPU costs nothing, the journal has what [lending by scenario](lending-by-scenario.md) and [home gateways](home-gateway.md) gain, and what [far ledgers](swing.md) cost.

## Targets

Medians of the runs above.

| Figure | Workload | Target | Measured | `bcb2ba6` | |
| --- | --- | --- | --- | --- | --- |
| `missed_ppm` | `peak`; `chaos`; `shock`, `day` and `full` | 6,000; 30,000; 15,000 | see above | | missed |
| `denied_valid_ppm` | `peak`; `day`; `full` | 150; 2,000; 3,000 | see above | | missed |
| `asked_ppm` | `peak` | 10,000 | 4,536 | 2,469 | met |
| `hot_account_yield` | `fragmentation` | 0.99 | 0.94 (0.92 to 0.95) | 0.82 | missed |
| `shock_yield_1s` | `shock` | 0.99 | 0.78 (0.58 to 0.83) | 0.85 | missed |
| Approvals over the true limit after 5 ms | all but `fragmentation`, summed | 0 | 11, ten only by [passed bids](../docs/internals/audit.md#the-report) | 1 | missed; [other runs](../docs/known-issues.md) had more |
| `local_check_ns` p50, with cores shared | `peak` | | 543 | 471 | |
| `local_check_ns` p99 | `peak`; `shock`; `day` | 2,000 | 1,951; 2,943; 3,711 | 1,999; 3,119; 3,647 | met at `peak` |
| `local_check_ns` p99.9 | the same | 10,000 | 6,047; 6,687; 7,871 | 5,247; 5,855; 7,519 | met |
| Cores used by agents | `peak`; `full` | 2.7; 4 | 6.9; 8.1 | 8.1; 9.1 | missed |
| Cores used by ledgers, standbys too, at `b4ccf31`; `df4ed46` | `peak`; `full` | 1.5; 2.5 | 3.3; 3.6 | 4.2; 4.7, with one more shard | missed |
| `risk_runs` | `peak` | 60 | 11 | 9 | missed |
