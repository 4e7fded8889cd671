# Days shaped like real ones

`shock` moves all names together, and its tight accounts are sized by the product's own charges. The
product approved 95% of its orders, and 10 to 25% on three days fitted to real markets. A yardstick that
shares the product's assumptions can't judge it, so `day` and `tight` use only real data and the risk model.

## Sources

Only the parameters below are kept, and none of the data.

| Data | Credit |
| --- | --- |
| The 3,000 most traded US stocks on 24 and 27 June and 19 July 2016 | [pystock-data](https://github.com/eliangcs/pystock-data) by Chang-Hung Liang, CC BY-SA 4.0 |
| 25 markets by the minute on those days, 6 May 2010 and 12 March 2020 | Oanda's quotes, in [FutureSharks/financial-data](https://github.com/FutureSharks/financial-data), GPL 3 |
| 24,894 BTC/USD orders of 1 May 2015 | Bitstamp's feed, in [obAnalytics](https://github.com/phil8192/ob-analytics) by Philip Stubbings, GPL 2 or later |

## The fits

Lines are least squares on the logarithm of a stock's rank by value traded. A stock's own move is what is
left after its beta and its sector's median, in units of its usual daily move. Triples are the ordinary day,
27 June and 24 June. The session is 13:30 to 20:00 UTC.

| What | Measured | Generated |
| --- | --- | --- |
| Price | ln = 6.44 - 0.44 ln rank, deviation 0.84 | the same, with 30 added to the rank |
| Usual move, in basis points | ln = 4.77 + 0.082 ln rank, deviation 0.55 | the same |
| Beta for each 1% of usual move | mean 0.44 to 0.50, deviation 0.2, down to -0.8 | normal at 0.47, and 0.3% inverse funds |
| Value traded by the top 1, 100 and 1,000 | 2.1%, 38%, 89% | 1 / (rank + 7): 2%, 43%, 81% |
| The index's deviation in a session | 0.34%, 1.06%, 1.21%; 3.9% in 2010; 5.1% in 2020 | log-uniform from 0.34% to 5% |
| Its overnight gap, in those deviations | -2.6 to 0 | normal at -0.9, within -6.5% and 4% |
| Deviation between sectors | 0.33%, 0.53%, 1.34% | 0.33% x (the index's / 0.34%)^0.7 |
| Median own move | 0.31, 0.55, 0.71; the 99th percentile is 5 to 7 times that | a normal whose scale is log-normal |
| Median own gap | 0.13, 0.15, 0.44; the 99th percentile is 10 to 12 times that | the same, with a wider scale |
| Volatility by half hour, against the day's mean | 2.0 first, 0.7 to 0.8 at noon, 1.1 last | two exponentials, times spells of 20 minutes |
| Quotes against volatility, as an exponent | 0.69, 0.83, 1.35; 0.18 in 2010 | 0.75, and at most twice the usual rate |
| The crash of 2010 | 5% in 15 minutes, and mostly back in 8 | 4 to 7%, with time constants of 3.5 and 5 minutes |
| Futures in a calm session | 0.04% (two-year note) to 1.3% (grain); betas from -0.3 to 1.2 | nine classes |
| Order size over the mean, at 10, 50, 90 and 99% | 0.05, 0.79, 2.25, 6.1 | ten quantiles, interpolated |
| Lifetime, the same | 0.13, 8.9, 81 and 1,160 s; a median of 0.28 s if it fills | the same, times the account's own factor |

The data names no traders. So the mix of styles, their bursts, gateways and limits are assumptions, as are
the rate of news, the sweeps and a scan range of 5.5 usual moves. So are the factors on lifetimes, from 0.002
for a fast market maker to 1: at the tape's own, 20 s at full rate would leave over 20 million orders open.
Wild days are far more common among the seeds than in life.

## Choices

- **An account plans bursts, and a gateway writes them out.** Closing and flipping need an account's history,
  and gateways must be generated apart. Keeping all orders of a full day would take 1.6 GB on every machine
  that plays a gateway. A burst takes 32 bytes, and its orders follow from it.
- **Need is found by replay**, not by formula: each account's own orders go through the model's 251 scenarios.
  Founding a full-size `day` takes about 30 CPU seconds, and `tight` 13; both took under 2 s on 32 cores.
- **The fragmented account keeps its stated limit**, and its lifetimes are stretched until its true need is
  85% of that. Shrinking the limit would have given up the 2,000 mean orders.
- **Lifetimes are not compressed.** The order rate isn't either, and together they set how many are open.

The first fit was too wild. With own moves in proportion to the usual move, a flat day closed with 37
names beyond 10%, where the real ordinary day had 5 and the other two 62 and 89. Above a usual move of 2% they now
grow with its square root. The first limits were too easy: an ideal checker approved over 99.6% even in a fall
of 11%. Portfolios are now larger against the flow, and less is kept for losses.

## The twenty days

From `experiment_day_ceiling day --seeds 20`, at 300,000 orders/s on 12 gateways. Its checker is central and
instant, counts by scenario, and knows the true limit 200 times a run. Names are counted at the close, of 3,000.

| Seed | Index's low | Close | Names beyond 10% | 32% | Fills | Approved |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | -2.8% | -0.6% | 106 | 3 | 6.1% | 99.79% |
| 2 | -3.9% | -3.6% | 371 | 1 | 4.8% | 99.81% |
| 3 | -11.2% | -10.9% | 1649 | 103 | 6.1% | 97.88% |
| 4 | -8.7% | -6.0% | 890 | 17 | 4.8% | 98.92% |
| 5 | -5.1% | -1.8% | 151 | 0 | 5.8% | 99.89% |
| 6 | -0.4% | +0.0% | 13 | 1 | 6.1% | 99.89% |
| 7 | -7.5% | -6.1% | 614 | 7 | 5.2% | 99.34% |
| 8 | -1.7% | -1.0% | 10 | 1 | 4.6% | 99.60% |
| 9 | -7.0% | -3.6% | 470 | 2 | 5.8% | 99.61% |
| 10 | -1.3% | -0.5% | 36 | 1 | 4.4% | 99.52% |
| 11 | -2.0% | -1.6% | 44 | 0 | 5.2% | 99.94% |
| 12 | -1.8% | -1.4% | 25 | 1 | 4.3% | 99.87% |
| 13 | -1.0% | -0.3% | 16 | 0 | 5.2% | 99.87% |
| 14 | 0.0% | +3.6% | 377 | 9 | 5.4% | 99.65% |
| 15 | -3.8% | -3.7% | 294 | 0 | 5.1% | 99.75% |
| 16 | -4.0% | -0.2% | 112 | 1 | 5.8% | 99.89% |
| 17 | -0.5% | -0.2% | 24 | 2 | 4.7% | 99.38% |
| 18 | 0.0% | +1.5% | 29 | 0 | 4.8% | 99.61% |
| 19 | -9.5% | -5.7% | 933 | 11 | 5.5% | 98.97% |
| 20 | -1.2% | -1.1% | 42 | 1 | 5.7% | 99.82% |

## The first design on this scale

Commit `564e30e` stands in for release 4b40c14, whose own bench has no `day` or `tight`. It has that release's counting and price
guard, under the new bench and audit. Each row is one run of `headroom bench NAME --seed N` on a 32-core virtual machine: 60 gateways,
2M orders/s, 20 s. No run broke a promise.

Missed, denied, blocked and the floors are per million. The last five columns count the valid orders that were denied, by cause.

| Workload, seed | Approved | Missed | Denied | Blocked | Floor, denied | Floor, late | Held for prices | On another gateway | Counted apart | In a release | Behind a fault |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak`, 9101 | 98.2% | 25,382 | 17,711 | 459 | 0 | 4,894 | 472 | 621,945 | 64,466 | 21,427 | 0 |
| `tight`, 9101 | 86.6% | 168,346 | 134,235 | 795 | 38 | 50,724 | 3,172 | 1,168,717 | 92,873 | 25,628 | 4,078,312 |
| `fragmentation`, 9101 | 96.5% | 54,967 | 34,804 | 461 | 0 | 20,312 | 1,885 | 1,311,916 | 62,163 | 16,022 | 0 |
| `shock`, 9101 | 94.4% | 57,311 | 50,955 | 25,427 | 26 | 6,472 | 535,679 | 847,913 | 748,206 | 3,833 | 0 |
| `day`, 1 | 2.0% | 980,180 | 979,690 | 180,454 | 55 | 27,854 | 18,261,388 | 20,651,304 | 24,803 | 4 | 232,810 |
| `day`, 2 | 1.6% | 984,256 | 983,735 | 212,444 | 62 | 27,326 | 13,488,810 | 24,064,093 | 24,993 | 0 | 1,753,147 |
| `day`, 3 | 1.9% | 980,620 | 980,292 | 380,048 | 27 | 15,176 | 31,291,968 | 6,470,506 | 713,310 | 3 | 73,493 |
| `day`, 4 | 4.1% | 959,540 | 958,960 | 351,603 | 249 | 15,554 | 28,445,714 | 8,872,833 | 255,342 | 1 | 532,663 |
| `day`, 5 | 4.4% | 956,321 | 955,994 | 240,574 | 41 | 6,525 | 31,219,347 | 6,920,329 | 15,978 | 0 | 74,229 |
| `day`, 6 | 12.2% | 879,699 | 878,367 | 132,437 | 17 | 12,857 | 24,973,729 | 10,137,917 | 8,779 | 1,734 | 10,437 |
| `day`, 7 | 4.3% | 957,009 | 956,681 | 278,457 | 324 | 7,879 | 29,345,838 | 8,651,394 | 148,821 | 1 | 779 |
| `day`, 8 | 7.9% | 921,827 | 921,218 | 111,028 | 555 | 5,630 | 30,397,616 | 6,426,656 | 16,334 | 330 | 0 |
| `day`, 9 | 9.1% | 909,173 | 908,540 | 181,332 | 40 | 6,238 | 30,030,708 | 5,956,854 | 77,237 | 315 | 220,790 |
| `day`, 10 | 8.1% | 919,016 | 918,528 | 77,143 | 418 | 5,179 | 31,711,938 | 5,002,817 | 18,104 | 881 | 0 |
| `day`, 11 | 7.2% | 928,967 | 928,408 | 126,349 | 5 | 4,665 | 30,206,594 | 6,897,789 | 18,635 | 457 | 0 |
| `day`, 12 | 7.6% | 924,192 | 923,797 | 198,032 | 42 | 5,663 | 28,297,032 | 8,607,418 | 28,045 | 10 | 0 |
| `day`, 13 | 8.6% | 914,175 | 913,627 | 85,272 | 43 | 5,866 | 29,494,508 | 7,025,848 | 16,261 | 1,622 | 0 |
| `day`, 14 | 2.4% | 976,344 | 976,199 | 440,555 | 14 | 5,538 | 30,057,426 | 8,643,514 | 100,625 | 0 | 160,188 |
| `day`, 15 | 5.3% | 947,412 | 947,188 | 93,243 | 139 | 2,302 | 33,221,650 | 4,569,765 | 55,772 | 1 | 0 |
| `day`, 16 | 9.4% | 906,722 | 906,301 | 194,049 | 54 | 3,557 | 29,192,091 | 7,020,612 | 15,496 | 2,344 | 15,014 |
| `day`, 17 | 9.0% | 910,554 | 910,159 | 479,902 | 387 | 3,475 | 30,231,332 | 5,886,361 | 135,138 | 879 | 24,453 |
| `day`, 18 | 10.0% | 900,779 | 900,124 | 170,883 | 2,540 | 4,091 | 26,624,304 | 9,322,126 | 10,519 | 247 | 43,085 |
| `day`, 19 | 5.7% | 943,203 | 942,911 | 346,879 | 4 | 3,427 | 28,822,240 | 7,898,969 | 318,868 | 0 | 368,433 |
| `day`, 20 | 8.2% | 918,669 | 918,324 | 105,508 | 41 | 3,047 | 31,222,403 | 5,479,859 | 19,266 | 700 | 0 |
| `day`, 9001 | 5.9% | 941,363 | 941,064 | 115,524 | 119 | 5,570 | 31,761,710 | 5,755,743 | 68,789 | 41 | 0 |
| `day`, 9002 | 11.9% | 881,702 | 880,905 | 357,916 | 313 | 10,760 | 29,839,172 | 5,353,219 | 24,656 | 8,753 | 0 |
| `day`, 9003 | 8.6% | 914,167 | 913,562 | 105,325 | 86 | 9,753 | 31,410,548 | 5,124,098 | 5,562 | 1,096 | 0 |

- Over seeds 1 to 20 the median day missed 926,580 per million, and none approved more than 12.2%. Of their denials,
  76% were held for prices and 23% had their room on another gateway. A day completed only 1 to 11 risk runs.
- No fault was played. "Behind a fault" is the cluster falling behind by itself, or a host that took its cores away.
- The host was at its worst during `tight`, `fragmentation` and days 1 and 2, as the floor of lateness shows. Read `tight` with that in mind:
  without the orders behind a fault, it denied about 32,000 per million.
- In `fragmentation`, the hot account got 43% of what the ideal checker approves.
- Seeds 9001 to 9003 were among the reserved ones, and were played too early by mistake.

## Harder bursts

Other firms' days had bursts that these lack, so `--rush` adds four. One run of 4 s each, at full size on 32 cores and seed 7537, when they were new. Valid orders denied per million:

| Workload | Denied | Most of them |
| --- | --- | --- |
| `peak --rush bell` | 167,829 | `exchange_unreachable`, `too_many_orders` |
| `peak --rush requote` | 141,597 | `prices_stale`, `too_many_orders`, `exchange_unreachable` |
| `peak --rush fills` | 75,015 | `too_many_orders`, `prices_stale` |
| `full --rush makers` | 112,633 | `price_move`, `budget_elsewhere` |

The first three may measure the simulated exchanges as much as the system: four of them share three cores, and use 2.4 at a plain peak. That was not told apart.
