# What the fixes for correctness cost in speed

Most fixes were not timed alone, so this is their cost together. Valid orders missed per million, with those denied in brackets: three 10 s runs of each commit
in turn, at 2M orders/s on 60 gateways and one 32-core AMD EPYC virtual machine. No run had a violation.

| Workload | Seeds | Before | Median | Range | After | Median | Range |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | 9701 to 9703 | `f4772b0` | 22,133 (334) | 16,022 to 23,130 | `48f9187` | 26,114 (321) | 17,040 to 26,397 |
| `shock` | The same | `f4772b0` | 56,275 (36,357) | 56,142 to 65,359 | `48f9187` | 65,878 (34,815) | 54,163 to 85,091 |
| `day` | The same | `f4772b0` | 131,742 (102,077) | 70,195 to 133,381 | `48f9187` | 161,100 (124,705) | 92,518 to 161,771 |
| `shock` | 9901 to 9903 | `48f9187` | 79,146 (48,559) | 73,590 to 82,588 | `19a359c` | 57,537 (25,706) | 49,968 to 94,304 |
| `day` | The same | `48f9187` | 93,993 (72,671) | 86,261 to 267,632 | `19a359c` | 118,848 (83,132) | 53,186 to 227,263 |

- The first step has the fixes for stale prices, false deficits, cancels and storage. `day` was worse on every seed, with 17 to 25% more denied.
- The second has those for bad prints, reduce-only orders and overload. Each workload was worse on one seed and better on two, so no cost shows beyond the host's noise.
