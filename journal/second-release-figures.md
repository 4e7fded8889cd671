# Figures of the release a579be9

They are kept for the workloads that have not been run since, and for the failover runs. Each is from `headroom bench` with default settings, at 2M orders/s on 60
gateways, on one 32-core virtual machine, for 20 s unless it says otherwise. [Performance](../docs/performance.md) has today's.

## Valid orders missed, per million

Commit `da88b81`, run alternately with `e128a56`, which has neither lenders nor the gateway's own price guard. Medians and
ranges of three 10 s runs: seeds 9321 to 9323, or for `day` 31 to 33. Nothing was tuned on them. The host held cores back more during
the newer commit's runs in two pairs of the three. [The journal](market-days.md) has the first release's design on this scale.

| Workload | Missed | Denied | Late | Late with an empty check | `e128a56`, missed | Denied | Late |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | **26,056** (21,803 to 34,984) | 414 | 25,982 | 7,158 | 16,174 (13,564 to 25,437) | 1,658 | 14,547 |
| `shock` | **120,524** (70,439 to 135,209) | 55,102 | 98,201 | 10,668 | 90,862 (73,806 to 115,815) | 71,945 | 24,223 |
| `day` | **164,640** (151,292 to 341,178) | 118,904 | 75,414 | 10,856 | 306,686 (261,022 to 437,308) | 269,207 | 49,597 |

- Fewer orders are denied, and more are late. At `peak` and in a shock that is a net loss. Seven check threads take turns on
  each core, so half of the orders that ask for a loan are late, and a check that prices a move takes microseconds.
- On `day`, about nine in ten of the denied were held for prices. The 60 agent threads fill their cores and fall behind.

## Targets

From the same runs.

| Figure | Workload | Target | Measured | `e128a56` | |
| --- | --- | --- | --- | --- | --- |
| `denied_valid_ppm` | `peak`; `day` | 300; 2,000 | see above | | missed |
| `late_ppm` | all | 1.25 times the floor, plus 500 | 2.9 to 11 times the floor | | missed |
| `asked_ppm` | `peak` | 10,000 | 2,637 (2,549 to 3,560) | | met |
| `blocked_valid_ppm` | `shock`; `day` | 500 | 43 to 175; 18 to 434 | 64 to 153; 1 to 554 | met |
| `yield` | `peak`; `day` | 0.995; 0.99 | 0.999; 0.88 | 0.997; 0.70 | met; missed |
| `yield` in the worst 100 ms | `shock`; `day` | 0.80; 0.95 | 0.33; 0.44 | 0.22; 0.21 | missed |
| `shock_yield_1s` | `shock` | 0.99 | 0.70 (0.66 to 0.78) | 0.59 | missed |
| Approvals over the true limit after 5 ms | `shock`; `day` | 0 | 0 | 25 to 168; 2 to 129 | met |
| `check_ns` p50, p99, with cores shared | `peak` | | 431, 4,575 | 381, 1,535 | |

The audit times a reaction in a deficit differently from `e128a56`'s, which accounts for a few of that commit's late approvals.
[Lending](lending.md) and [prices](prices-in-money.md) have what is known of the causes.

## Other workloads

One run each, beside those above.

| Workload | Missed | Denied | Late | Late with an empty check | Also |
| --- | --- | --- | --- | --- | --- |
| `peak --gateways 12`, each check on its own core | 2,414 | 299 | 2,133 | 3,386 | `check_ns` is 240 at p50 and 935 at p99; the targets are 200 and 1,000. An answer that asked takes 23 us at p50. |
| `peak --archive`, seed 9321 | 20,807 | 500 | 20,694 | 9,658 | The archiver takes 0.7 cores. |
| `tight` | 45,546 | 9,691 | 40,204 | 13,028 | |
| `fragmentation` | 30,598 | 3,292 | 29,046 | 10,446 | `hot_account_yield` is 0.84; the target is 0.99 |

A gateway at its share of the peak (`peak --gateways 6 --rate 200000`, after 19 s) holds 214 MiB, of which its ring is 44. The target is 256.

## Failover

`chaos`, one run each, with the failover code of `6194701` and its larger warm heap, on a machine that ran nothing else. The first three were run alternately with `e128a56`,
whose figures are in brackets. The promises are 500 ms and 2 s.

| Seed | Shards | Slowest failover, ms | Slowest reclaim, ms | Missed | Denied | Late | Late with an empty check |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9201 | 5 | **420** (1,473) | 1,491 (1,937) | 82,366 (142,012) | 49,972 (124,663) | 36,898 (21,089) | 9,430 (11,257) |
| 9204 | 5 | **346** (565) | 1,427 (1,455) | 64,670 (65,793) | 46,769 (52,927) | 21,667 (15,039) | 6,869 (9,133) |
| 9401 | 5 | **367** (481) | 1,350 (1,393) | 53,392 (55,987) | 36,917 (42,065) | 19,646 (15,599) | 4,691 (6,129) |
| 9402 | 5 | **378** | 1,507 | 79,581 | 51,709 | 42,203 | 9,408 |
| 9403 | 3 | **378** | 1,560 | 80,483 | 46,661 | 44,127 | 8,305 |

Seeds 9201 and 9204 were used to find [the causes](failover.md), and the others were not. The host held the
machine's cores back during 9201 and 9402. A leader that is paused or cut off is replaced only after 200 to 280 ms of silence.
More orders are late than at `e128a56`; the cause is not traced. [The journal](leader-cost.md) compares three, four and five shards.

With lenders, at `f57fd32`, alternately with `loan_wait = "0s"`, whose figures are in brackets:

| Seed | Slowest failover, ms | Slowest reclaim, ms | Missed | Denied | Late |
| --- | --- | --- | --- | --- | --- |
| 9411 | 465 (478) | 1,253 (1,952) | 105,708 (118,284) | 54,073 (87,270) | 80,749 (48,646) |
| 9412 | 389 (387) | 1,565 (1,511) | 130,297 (94,553) | 72,011 (58,653) | 93,139 (48,182) |
| 9413 | 420 (376) | 1,646 (1,555) | 118,367 (78,289) | 72,875 (47,558) | 75,207 (42,319) |

An earlier run of seed 9411, at `da88b81` on another host, missed both promises: **1,557 ms** and **2,199 ms**. Its cause is not traced.
