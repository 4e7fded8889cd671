# The audit counts by scenario

The audit added up the system's own charges. A blocked sale or hedge therefore never "had room", and
a charge that prices had made stale was never too small. It now values orders and fills from the model.

One `bench shock` of release 4b40c14 (42.0M orders), judged both ways:

| | by charges | by scenario |
| --- | --- | --- |
| orders that had room | 40,895,326 | 41,628,712 |
| `denied_valid_ppm` | 30,676 | 47,733 |
| `yield` | 0.987 | 0.945 |
| `approved_over_true_limit` | 961 | 130 |

Of the 1,987,078 valid orders denied, 732,653 were counted apart, 715,918 had their room on another
gateway, 525,348 were held for prices and 13,159 waited for a release. The floor is 26 per million.

## Speed

| option | cost |
| --- | --- |
| Value every open order at each answer | Not tried: a full-size run has 40M answers and millions of open orders. |
| Keep each instrument at its last marking, bound the drift from the tape ahead, and mark again only when the verdict is within the drift | 360 to 440 s of CPU for a full-size `peak` or `shock`, and 33 to 58 s on 32 cores that other work kept full. |

One account is replayed on one thread, so a hot account that is full is the slow case. A made-up
history of 40M orders, a fifth of them from one account that kept both central checkers at its limit
in 2,000 names, took 141 s on that machine. Giving those checkers threads of their own was not tried.

Violations take a second pass, which only accounts with a suspect need. A history of 10M orders with
2.5M violations did not finish in 200 s while each had fresh prices and a look back of its own. An
account now shares those once it is clearly guilty, and that history takes 138 s.

## A deficit does not go with favourable prices

An order may end as deep as the deficit before it. The prices that make an order look best also
shrink that deficit, so they are not in the system's favour. On 1,000 random days, a plain checker
that was sound at prices up to a lease old was convicted on 315.

| option | result |
| --- | --- |
| Grant the deficit at its least favourable prices | Rejected on paper: every order smaller than the gap between the two valuations is excused, for ever, so a system with no check passes. |
| Ask whether a scenario in which the order loses nothing can be as deep as the order's deepest, with both at the same prices | No false conviction on 1,500 days, and a system with no check was found on each. Chosen. |

The same days compare "had room" with the plain checker. They differ only for puts whose loss is
around the rounding allowance of 0.00001.

## What it found

Release 4b40c14 charges a closing order nothing, even if its price is through the market or the market
has since moved through it. That broke the run test or the true test in 25 of 4,600 simulated runs, by
0.10 to 50. In 20,000 runs, every failure had such an order or its fill in the account. Ordinary charges
that went stale were expected to fail too, and did not.
