# The baseline

The baseline is commit 1ee5ec4ebd5439a95d3fea71de835730493e3cfc, the first that ran the main job
end to end. It asks for budget when low, revokes everything past the threshold, and runs the oldest
account first. It is stronger than first planned in one way: recovery of a dead gateway's budget was
already in it, because the books were simpler to write once than twice.

At 200,000 orders/s, 60 gateways and 12,000 accounts it had no violations in three runs on a quiet
machine, and missed 72,232 to 77,682 per million, with 13 to 22 risk runs in 5 s. On a machine that was
also compiling, one generated run and the only replayed folder had late fills, so a clean replay was
first shown on later commits (60 gateways, 200,000 orders/s, at 73440b9).

At 2M orders/s on 60 gateways, for 6 s, seeds 900 to 902:

| Workload | Missed per million | `yield` | `hot_account_yield` | `shock_yield_1s` |
| --- | --- | --- | --- | --- |
| `peak` | 99,670; 105,854; 92,341 | 0.90 to 0.91 | 0.76 to 1.00 | |
| `fragmentation` | 93,746; 115,506; 110,741 | 0.88 to 0.91 | 0.16 | |
| `shock` | 675,143; 706,775; 715,690 | 0.29 to 0.34 | 0.30 to 0.67 | 0.03 to 0.07 |

Those runs were clean. Of six earlier 5 s runs of `peak`, two were not: one had 17,204 late fills, and
one ended with 14 positions off. That one's round took a minute longer than the others, which suggests
that its books were read before they had settled; we did not confirm it. The worst missed 320,622.

Part of every later gain is the bench's own. The baseline's bench puts a check thread on the core that
takes the disk's interrupt, and gives the ledgers no cores of their own. See [bottlenecks.md](bottlenecks.md).
