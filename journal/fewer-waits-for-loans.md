# Fewer orders that wait for a loan

## The problem

On one machine at full size, 4 to 6% of `day`'s orders ask the lender. Where check threads share cores, such an answer takes about 40 us at the median, of the 50 allowed, so nearly half are late.
The split was tuned for denials alone, and so keeps most of a small or nearly full account's room with the lender. On simulated time, small accounts make 40% of the asks with 6% of the orders. Nearly full ones make most of the rest, by scenario.

The question for a quiet 32-core machine: do stocks at an account's usual gateways cut late answers by more than their messages cost the leaders and agents?

## What was tried

An account's *loyalty* is the chance that two of its visits come to the same gateway. This is `day` 8501 on simulated time, with the command of [the far network](placing-budget-far-away.md), but round trips of 400 us and, for loans, 28. Per million:

| | Asked | Denied | Stocks by scenario; recalls a second |
| --- | --- | --- | --- |
| As shipped | 40,700 | 10,700 | 280; 2,800 |
| Gateways hold at least the loyalty's part of the spare | 35,900 | 11,700 | 320; 5,100 |
| Stocks by scenario where loyalty is over a half | 31,600 | 10,700 | 2,350; 2,500 |
| Both, from a loyalty of 0.15, and stocks by whole bursts | **22,700** | **9,200** | 2,730; 4,800 |
| Larger refills | 40,200 | 11,300 | |
| Counting wholly by scenario later | 40,300 | 11,800 | |
| A smaller pool for all | 39,700 | 11,000 | |

The bold row took `full`'s asks from 19,400 to 12,700 and its denials from 1,030 to 1,520, and `peak`'s from 8,200 to 7,400 and from 170 to 230.

## At full size

That row on 32 cores, in single runs of 5 s, in turn. Thousands per million, as shipped and then with it. No run had a violation.

| | Asked | Late (an empty check's) | Denied | Missed | Thousand budgets a second |
| --- | --- | --- | --- | --- | --- |
| `day` 8511 | 65; 51 | 64 (5); 38 (5) | 118; 116 | 159; 138 | 98; 109 |
| `day` 8513 | 42; 38 | 53 (7); 36 (2) | 105; 130 | 138; 151 | 89; 110 |
| `peak` 8512 | 6.9; 6.0 | 19 (8); 17 (4) | 1.1; 1.3 | 19; 18 | 69; 127 |
| `full` 8515 | 34; 34 | 29 (2); 30 (9) | 16; 48 | 41; 71 | 94; 161 |

**It is not shipped.** Asks fell by a fifth at most, where simulated time promised nearly a half. A stock goes out only with a levelling, and on `day` full leaders levelled 16,000 to 20,000 accounts a second, against 66,000 on `peak`.
Fewer answers were late on `day`, but `full` lost more than that gained, on a host that was more disturbed. `experiments/loyal_stocks.patch` has it, with its tests. It is worth timing again once leaders have time to spare.

In a small firm it refused a large offer at one gateway while the slack was in stock at another. So the patch leaves those alone.
