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
| `peak` | 9931 to 9933 | `e6543ff` | 19,662 (430) | 16,006 to 31,649 | `35f10c8` | 18,471 (334) | 18,333 to 23,024 |
| `shock` | The same | `e6543ff` | 70,776 (37,572) | 65,222 to 93,193 | `35f10c8` | 101,457 (69,646) | 66,878 to 110,295 |
| `day` | The same | `e6543ff` | 122,123 (94,386) | 111,299 to 196,822 | `35f10c8` | 150,611 (114,749) | 123,468 to 170,814 |
| `chaos` | The same | `e6543ff` | 146,855 (117,778) | 135,421 to 183,559 | `35f10c8` | 184,613 (142,150) | 135,383 to 207,002 |
| `peak` | 9961 to 9963 | `35f10c8` | 22,244 (857) | 21,585 to 63,080 | `58e08ae` | 28,627 (413) | 26,784 to 42,474 |
| `shock` | The same | `35f10c8` | 107,878 (73,986) | 86,751 to 194,683 | `58e08ae` | 140,526 (99,995) | 108,445 to 181,660 |
| `day` | The same | `35f10c8` | 236,247 (196,221) | 135,435 to 282,599 | `58e08ae` | 259,547 (221,960) | 142,152 to 347,924 |

- The first step has the fixes for stale prices, false deficits, cancels and storage. `day` was worse on every seed, with 17 to 25% more denied.
- The second has those for bad prints, reduce-only orders and overload. Each workload was worse on one seed and better on two, so no cost shows beyond the host's noise.
- The third has earmarks, and doubts of prices and volatilities that outlast a failover. `shock` was worse on every seed, and `day` and `chaos` on two. One failover took 507 ms.
- The fourth has the right to close at a doubted price, and journalled deficits. `day` missed 5 to 23% more, on every seed. `peak` and `shock` were worse on two.

## Against the release

[Performance](../docs/performance.md) has `f4fdcea` beside `a579be9`, on a busy host. There `day` missed 35 to 87% more than the release, on every seed. A gateway that falls behind now refuses,
so a busy host costs more than it did.

On a quiet host, `5ea94e2` missed fewer than the release in every pair but two of `chaos` (seeds 9911 to 9913):

| Workload | Missed | Denied | Late | Late with an empty check | `a579be9`, missed | Denied | Late |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | **21,801** (16,537 to 28,037) | 303 | 21,664 | 8,345 | 22,705 (20,449 to 28,552) | 898 | 22,472 |
| `shock` | **91,870** (52,363 to 116,574) | 62,252 | 41,620 | 8,453 | 109,742 (77,767 to 138,875) | 46,414 | 96,053 |
| `day` | **122,579** (74,141 to 144,172) | 93,842 | 35,447 | 7,671 | 192,816 (165,731 to 212,835) | 147,562 | 74,331 |
| `chaos` | **151,810** (145,324 to 173,103) | 115,783 | 68,145 | 9,709 | 155,523 (132,935 to 159,508) | 80,621 | 110,919 |

## One rule for doubt, and slopes

`0ded9d3` in turn with `bcb2ba6`, for 10 s at 60 gateways, on seeds 7101 to 7103. No run had a violation. Valid orders missed per million, by seed:

| Workload | `bcb2ba6` | `0ded9d3` | Approved, millions: before | After |
| --- | --- | --- | --- | --- |
| `shock` | 155,791; 65,410; 50,749 | 152,815; 112,830; 118,786 | 19.4; 20.8; 21.2 | 19.4; 20.1; 20.2 |
| `day` | 269,784; 211,321; 96,311 | 439,652; 358,940; 246,484 | 15.1; 16.3; 18.4 | 11.7; 13.4; 15.9 |
| `full` | 68,128; 323,805; 100,708 | 121,315; 500,493; 204,442 | 19.1; 18.3; 18.4 | 18.1; 13.5; 16.5 |

Eight pairs of nine are worse, by 1.5 to 2.6 times, and nearly all of the rise is `price_move`. On simulated time, where CPU costs nothing, `day` missed only a third more. So most of it is probably CPU.

One profile of `experiment_storms --workload day --seed 7101 --seconds 2 --gateways 12 --rate 300000 --accounts 3000 --tick-rate 500000`, on a busy machine, had the ledgers at 5.1 cores, for 2.8 before.
Valuations took over twice as long, and `DoubtedRoom::add_holdings` as much again. From reading, `Doubts::version()` is one number for all names, so any change of a wide span has every
account with such a name valued again. Each name [now has its own](ledger-cost.md).

## The fixes since 0.4.0

`1fbdca7` and `3551da1` in turn, in the same way, on seeds 7101, 7103 and 7105. The host was slower than that of [Performance](../docs/performance.md). No run had a violation.

| | Missed per million | Denied | `shock_yield_1s` | `local_check_ns` p99 | Over the true limit after 5 ms |
| --- | --- | --- | --- | --- | --- |
| `shock`, before | 106,437; 95,675; 79,653 | 77,847; 54,918; 51,202 | 0.56; 0.66; 0.72 | 3,407; 2,975; 3,407 | 0; 0; 0 |
| `shock`, after | 97,415; 90,107; 94,150 | 71,788; 61,840; 60,720 | 0.60; 0.71; 0.67 | 3,391; 2,719; 3,519 | 2, both by passed bids; 0; 0 |
| `day`, before | 365,668; 272,746; 293,786 | 334,626; 241,466; 257,920 | 0.56; 0.70; 0.57 | 3,679; 3,519; 3,791 | 0; 10; 0 |
| `day`, after | 378,157; 224,960; 315,908 | 342,666; 196,582; 287,026 | 0.44; 0.80; 0.48 | 3,871; 3,471; 3,743 | 1; 0; 0 |

This step has the fixes for free amends, credit slips, doubts of open orders, and small doubts as whole markets. Each workload denied more on two seeds of three, by 2 to 19%, and less on the third.
Each median of missed and denied orders is within the release's range. The one approval over the true limit on `day` was not traced.

`peak --credit-used 0.8`, with `11d31b1` in place of `3551da1`, missed 29,814, 33,508 and 33,483 per million, against the release's 40,879, 39,085 and 55,476. Of those it denied 10,722, 14,330 and 15,746,
against 19,526, 17,270 and 35,989. The host kept the release's runs waiting longer for cores, so this shows no cost, but proves no gain. The check's p99 was 2,399 to 2,495 ns, against 2,319 to 2,607.

The next step has the fixes for gains on fills, estimates in a doubt, and hedges in a fall. `717be67` and `602d57c` in turn, on seeds 7301, 7303 and 7305, with no violation. Denied per million:

| | `717be67` | `602d57c` |
| --- | --- | --- |
| `peak` | 259; 278; 267 | 310; 433; 283 |
| `day` | 122,981; 340,770; 252,333 | 162,222; 296,341; 167,732 |

`peak` was worse on every seed, and `day` on one.

Then came the fixes for small prints on open orders, discounts, quiet names' estimates, amends beyond an account's terms and own connections. `602d57c` and `e54cf50` in turn, on seeds 7401, 7403 and 7405, with no violation:

| | Missed per million | Denied | `local_check_ns` p99 | Over the true limit after 5 ms |
| --- | --- | --- | --- | --- |
| `peak`, before | 14,366; 11,563; 10,929 | 1,029; 528; 491 | 1,975; 1,879; 1,903 | 0; 0; 0 |
| `peak`, after | 17,427; 10,574; 9,678 | 1,130; 493; 267 | 2,207; 1,879; 1,727 | 0; 0; 0 |
| `shock`, before | 96,886; 73,673; 76,680 | 64,919; 47,679; 59,761 | 3,071; 2,719; 3,119 | 0; 0; 0 |
| `shock`, after | 91,446; 157,536; 130,582 | 63,207; 132,714; 107,982 | 3,215; 2,703; 3,327 | 0; 1; 0 |
| `day`, before | 379,862; 174,942; 396,591 | 344,905; 150,465; 368,987 | 3,791; 3,455; 3,519 | 0; 0; 79 |
| `day`, after | 360,294; 143,981; 484,535 | 327,751; 124,197; 453,311 | 3,519; 3,311; 3,951 | 0; 0; 0 |

`shock` denied 1.8 and 2.8 times as much on two seeds. The rise was `lease_expired` (58,153) in one run and `prices_stale` (51,504) in the other, each beside `too_many_orders`, as when saving stalls. Neither run was traced,
nor were the approvals over the true limit, which the audit put down to stalls. `peak` and `day` were each worse on one seed.

Four more pairs of `shock`, with `51a276c` and seed 7407 too, denied 63,130, 61,724, 51,106 and 56,456, against 129,535, 56,280, 61,409 and 61,658 for `602d57c`. So that step shows no cost.

## All of 0.5.0 against 0.4.0

[The figures of 0.5.0](fifth-release-figures.md) have each run of `66ae897` and `1fbdca7`. The medians of valid orders denied changed so:

| Workload | Times as many | Worse on seeds, of three |
| --- | --- | --- |
| `peak` | 1.7, which is 185 more per million | 2 |
| `peak` with credit limits | 1.5 | 2 |
| `shock` | 1.7 | 3 |
| `day` | 1.5 | 2 |
| `chaos` | 1.2 | 3 |
| `full`, at `51a276c` | 1.7 | 3 |
| `fragmentation`, the same | 2.5 | 2 |

Each run of `shock` has 306,000 to 437,000 denials for `prices_stale`, which in the release is not among the first two reasons. That is most of the rise, and was not traced.
Gateways probably go 45 ms without reading prices in the fall, as their agents now hold open orders at the price before a step.

No rule seems to be at fault. On simulated time, where CPU costs nothing, little changed. These are missed per million, by `experiment_storms --seconds 3 --gateways 12 --rate 60000 --accounts 1500 --tick-rate 50000`:

| Workload | Seeds | `1fbdca7` | `51a276c` |
| --- | --- | --- | --- |
| `full` | 7501; 7503; 7505 | 2,061; 5,500; 2,606 | 1,755; 5,861; 2,083 |
| `shock` | 7601; 7603; 7605 | 1,144; 1,109; 858 | 1,256; 1,168; 939 |

The fixes after `66ae897` were not timed. One has the agent look again at bids that hold a discount, and the others change what a ledger does in a doubt.

`chaos --via fix --venue fix --failover`, with 20,000 orders a second on 12 gateways, passed its audit on seeds 7501, 7503 and 7505 at `51a276c`.

## What is denied that 0.3.0 approved

`bcb2ba6` and `602d57c` in turn, for 10 s on seeds 62303, 62305 and 62307. Valid orders denied per million, by reason:

| | `price_move` | `budget_elsewhere` | `lease_expired` | `prices_stale` | Asked for a loan |
| --- | --- | --- | --- | --- | --- |
| `day`, `bcb2ba6` | 48,422; 87,667; 88,453 | 8,889; 14,101; 26,149 | | 1,431; 1,065; 1,112 | 9,017; 11,757; 13,264 |
| `day`, `602d57c` | 56,994; 88,341; 166,168 | 14,043; 28,008; 37,267 | | 728; 1,976; 1,912 | 24,037; 34,262; 38,164 |
| `chaos`, `bcb2ba6` | 82,055; 79,348; 119,495 | 11,409; 6,938; 35,520 | 5,718; 5,889; 5,302 | 2,761; 5,330; 9,714 | 9,338; 7,897; 27,565 |
| `chaos`, `602d57c` | 113,971; 72,808; 114,371 | 10,286; 7,118; 5,724 | 34,586; 25,221; 26,694 | 3,798; 8,682; 4,924 | 31,133; 18,887; 19,147 |

- `lease_expired` is a [failover that outlasts the lease](bugs/failover-timed-too-short.md), for want of CPU. 1fbdca7 has it too: 13,878, 24,868 and 6,344, in turn with 17,542, 26,506 and 45,042.
  The older bench has four shards and the newer three, so a successor now has a third more accounts. With 12 gateways and 20,000 orders a second, the three commits differ by about a tenth.
- On `day`, `budget_elsewhere` is 1.4 to 2 times as common, and three times as many orders ask for a loan. That is CPU, and no rule: on simulated time the newer code denies less.

`experiment_storms --workload day --seconds 4 --gateways 12 --rate 100000 --accounts 1500 --tick-rate 100000`, on the same seeds:

| | Missed per million | Cores that the ledgers' turns took |
| --- | --- | --- |
| `bcb2ba6` | 4,366; 10,488; 49,192 | 0.51; 0.62; 0.89 |
| `602d57c` | 2,530; 8,300; 42,444 | 1.20; 1.67; 1.21 |

So the ledgers do 1.4 to 2.7 times the work, which a shared machine at the firm's peak does not have to spare.
