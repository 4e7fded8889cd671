# Fragmentation: sixty budgets against one checker

"Fit" has since given way to [a shorter rule](pulling-budget.md), and `experiment_splitting` still has it.

A limit that is split over 60 gateways refuses orders that one central checker would pass. A paper model
said that an equal split passes two thirds of them, and that levelling the free budget passes 99%.

On a tenth of `peak`, the shipped levelling denies 48 times fewer valid orders than an equal split, and 6 times
fewer than asking when low. But the targets of 1,000 denied per million and of 0.99 yield on a hot account
are missed, and an oracle with no delay at all misses them too.

## Method

`experiments/splitting` runs the shipped ledger, gateways, keepers, exchange and risk worker on simulated
time, with 60 gateways and one shard. Every policy gets the same orders. The network's round trip is 0.1 ms
or 3 ms between any two nodes, on top of ticks and disk syncs. Sizes are log-normal with a sigma of 1, as in
`bench`, unless stated. Figures are for seed 1 and repeat exactly, except the ledger's CPU, which was timed on a
shared, busy AMD EPYC machine and leaves out sockets. In `tenth` and `peak`, any change reorders the risk runs,
which alone moves denials by some 5%.

Two references play the same orders. The **ideal checker** is the audit's. The **oracle** has local budgets
and no delay, knows the account's true sizes and gateways, and splits all the free budget afresh before every
order so as to pass it, by count or by charge. It is greedy, so it is a yardstick and no proof. It is too
good on quiet accounts, whose few orders it knows in hindsight.

"Denied" is per million orders that had room.

## The options

| policy | idea |
| --- | --- |
| equal | Each gateway holds a sixtieth of the limit. |
| ask | A gateway that runs low gets a fixed helping. Nothing is pulled back. |
| proportion | Level free budget in proportion to recent orders. |
| home | The busiest gateway holds everything but up to four mean orders for each other one. |
| **fit** (shipped) | Learn sizes and gateways, and give the last unit of budget the same chance of being needed everywhere. |

### One hot account

Zipf flow that shifts every 2 s, and demand at 85% of the limit. Yield by count / by charge:

| limit in mean orders, rate | equal | ask | proportion | home | **fit** | oracle |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000, 5k/s | .70 / .56 | .74 / .61 | .973 / .91 | .960 / .82 | **.993 / .948** | .996 / .958 |
| 2,000, 66k/s (as in `bench`) | .66 / .52 | .68 / .55 | .952 / .86 | .910 / .76 | **.973 / .896** | .994 / .940 |
| the same at 3 ms | .64 / .50 | .65 / .51 | .890 / .79 | .837 / .67 | **.916 / .809** | .994 / .940 |
| 2,000, 200k/s | .61 / .50 | .66 / .55 | .910 / .81 | .857 / .71 | **.927 / .827** | .994 / .943 |
| 2,000, 20k/s, shifts every 5 ms | .86 / .77 | .83 / .73 | .946 / .85 | .854 / .66 | **.958 / .867** | .998 / .970 |
| 2,000, 20k/s, Pareto sizes | .65 / .52 | .70 / .56 | .977 / .87 | .955 / .77 | **.991 / .879** | .994 / .904 |
| 2,000, 20k/s, sigma 0.5 | .59 / .55 | .65 / .61 | .957 / .94 | .943 / .91 | **.989 / .982** | .999 / .998 |
| 200, 5k/s | .60 / .36 | .61 / .37 | .805 / .63 | .718 / .44 | **.847 / .636** | .892 / .697 |
| 200, 66k/s | .53 / .30 | .53 / .30 | .687 / .51 | .611 / .39 | **.688 / .510** | .894 / .694 |
| the same at 3 ms | .44 / .23 | .44 / .23 | **.519 / .358** | .473 / .30 | .491 / .344 | .894 / .694 |

The paper's 99% holds by count. The report takes the lower of count and charge, and by charge even the
oracle gets 0.94: 300 free orders over 60 gateways is five each, and orders larger than five times the mean carry
13% of the charge. With a limit of 200 it gets 0.69, against a target of 0.93.

The rest of the gap is delay. At 66k/s an order lives for 24 ms, and holds its budget for the trip to the
exchange and back too, which the ideal checker doesn't pay. With `tick` at 500, 250 and 100 us, an earlier
version denied 22,800, 19,000 and 15,800. When every node stalls for 1 to 30 ms at random, yield is .78 / .69.

### Quiet, scarce and full accounts

Denied, from a cold start. "Homes" is one to three gateways, with 3% of orders straying.

| account, limit in mean orders | equal | ask | proportion | home | **fit** | oracle |
| --- | --- | --- | --- | --- | --- | --- |
| homes, 30 | 733,812 | 208,297 | 75,061 | 269,330 | **72,668** | 2,926 |
| homes, 300 | 455,677 | 49,254 | 35,077 | 50,608 | **1,907** | 25 |
| homes, 1,000 | 428,208 | 4,962 | 26,532 | 24,878 | **60** | 0 |
| homes, 100,000 | 0 | 0 | 320 | 36,290 | **0** | 0 |
| all gateways alike, 30 | **599,133** | 735,909 | 758,179 | 801,734 | 643,477 | 345,487 |
| all gateways alike, 300 | 28,032 | 87,475 | 258,598 | 91,899 | **24,751** | 13,221 |
| homes, 8 | 936,918 | 366,531 | 129,532 | 379,401 | **113,272** | 92,798 |
| Zipf, 20 | 760,861 | 814,381 | 575,638 | 759,798 | **517,566** | 434,639 |
| homes, demand 150% | 868,957 | 400,186 | 112,167 | 339,112 | **97,572** | 86,824 |
| all gateways, demand 110% | 72,912 | 82,100 | 24,572 | 42,576 | **22,353** | 18,005 |
| all gateways, demand 200% | 251,977 | 257,129 | 168,185 | 169,127 | **162,201** | 147,367 |
| 20k/s after silence | 613,820 | 100 | 5,161 | 155,760 | **0** | 0 |

Proportion starves the gateways that strays come to. Home does the same to second homes. Only fit gathers for
a refused order. Of orders for 40 or 60% of the limit, 436 of 436 passed on the retry that the refusal named,
434 of 436 at 3 ms, and 291 of 435 with stalling nodes. An exhausted account at 10k orders/s causes 0.19 entries an order.

### What each costs

A tenth of `bench peak`. An entry is one account in one budget message. Stranded is the part of an account's
room that an order's gateway held, and so would take with it in a crash until it is reclaimed.

| | equal | ask | proportion | home | **fit** |
| --- | --- | --- | --- | --- | --- |
| denied (oracle: 2,938) | 194,388 | 24,753 | 8,767 | 81,494 | **4,034** |
| denied at 3 ms | 193,776 | 18,374 | 9,938 | 196,881 | **5,054** |
| yield | .755 | .970 | .993 | .775 | **.998** |
| entries for each order | 0.70 | 0.18 | 1.26 | 2.81 | 0.21 |
| messages a second | 97,398 | 28,765 | 128,366 | 208,306 | 34,305 |
| ledger journal, MB/s | 1.25 | 0.79 | 3.12 | 5.87 | 0.98 |
| ledger cores | 0.25 | 0.08 | 0.15 | 0.27 | 0.09 |
| stranded | 0.3% | 0.7% | 13% | 14% | 2.5% |
| mean shock cover | 3.8% | 4.1% | 3.8% | 3.8% | 4.1% |

## Why `peak` can't reach 1,000

All of `bench peak`, 40 million orders, under fit:

| accounts | orders | the ideal checker refuses | denied | at 3 ms | oracle |
| --- | --- | --- | --- | --- | --- |
| that never run out | 35.6M | 0 | 413 | 424 | 3 |
| that run out | 4.4M | 9.0% | 61,144 | 76,053 | 45,981 |
| all | 40.0M | 1.0% | **6,980** | 8,643 | 4,954 |

Yield is 0.998. A full account must refuse its excess whoever checks it. One checker has no room left when it
does. Sixty gateways each have a little, the sum is enough for the order, and so the same refusal counts as
a valid order denied. Risk runs give such accounts room: with five times as many for each account as it
now gets, `tenth` denied about half as many.

Accounts that never run out can still be small. A limit of 60 mean orders, seeded blind, is one order a gateway.

One way to lower the count was not taken: refusing large orders that do fit, to pass more small ones. It
would starve large orders on purpose.

## On real processes

On one shared 32-core machine with other work on it, delay decides. Every run had no violations.

| `bench` | gateways, rate, length | median save | denied | yield | hot account |
| --- | --- | --- | --- | --- | --- |
| `peak` | 60, 2M/s, 10 s | 6.4 ms | 21,815 | .991 | |
| `fragmentation` | 60, 2M/s, 6 s | 7.2 ms | 29,450 | .976 | .42 |
| `fragmentation` | 8, 400k/s, 10 s | 3.3 ms | 10,593 | .996 | .94 |
| `fragmentation --hot-limit 200` | 8, 400k/s, 6 s | 2.0 ms | 9,933 | .992 | .81 |
| `fragmentation --round-trip-ms 3` | 8, 400k/s, 6 s | 6.4 ms | 7,995 | .996 | .99 |

These are single runs of earlier versions of fit, and the two at 60 gateways came before reports were paced.
When the slowest 1% of saves took 300 ms, the last three gave .88, .75 and .85 for the hot account.

## What was tried on the way

Each figure compares two versions of the code at the time, so it won't match the tables above.

| change | result | kept |
| --- | --- | --- |
| Learned sizes in place of a fixed power of demand, with low marks, and no pass for roomy accounts | `tenth`: 2,310 to 2,144 denied, 0.27 to 0.14 entries an order | yes |
| Rationing the budget gathered for refused orders | Gathering for all of them: 129,820 denied over the hot accounts, against 108,042 | yes |
| At most three reports in a round trip | With stalls: 119,674 to 67,745 messages a second, for 1% more denials | yes |
| Following an account only if it returns to gateways more often than by chance | All gateways alike, limit 30: 707,529 to 644,265 | yes |
| Capping the allowance for busy moments at a quarter of the spare | Limit 200 at 66k/s: 351,033 to 317,899 | yes |
| Recalling a quarter more for a retry, and naming a retry time a quarter later | Large retries in a flow at 3 ms: 30 to 39 of 40 | yes |
| Gateways return a surplus unasked | Up to 11% fewer denials at 0.1 ms. At 3 ms and a limit of 200, yield by charge fell from .37 to .23 | no |
| Allowing for the releases that are on their way | Within 1% over the hot accounts, and 4% at 3 ms | no |
| Recalling an amount, not down to a level | Within 1% | no |
| Flatter shares for busy accounts | 8% fewer denials in one `tenth`, 9% more on the hot account | no |
| Weighting the fit by charge | Hot accounts: 15% more denials, and no more charge passed | no |

Wrong guesses:

- That a better formula would be the large gain. Between sensible ones the figures move by a few per cent.
  What matters is to serve quiet gateways at all, and then delay.
- That small changes in use need never be reported. The ledger's exposure then stayed wrong for good on a quiet
  account, and could block an order that fitted. Gateways now report them within a second, for 10% more entries.
- That the ledger should tell each gateway when to report. Its figure went stale. A gateway can work it out.
- That budget gathered for a retry would find its own way back. Nothing looked at a quiet account again for
  half a second, so the leveller now sets an alarm.

Steering hints were not built. They need the caller's router to act, and a recorded day names each order's gateway.
