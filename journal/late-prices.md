# Can the 5 ms bound hold under overload?

## The path

Overloaded runs approved orders over the true limit more than 5 ms after the tick. `experiment_storms` stalled one role at a time for 9 or 30 ms in every 100, on two days and two shocks
(`--rate 200000 --accounts 2000 --gateways 8`). Stalled agents and ledgers let none pass. Stalled relays let 25: an agent that had its turn vouched for prices of any age up to `blind_max`.

## Options

| Rule | Over after 5 ms, in those eight runs | Cost |
| --- | --- | --- |
| None | 25 | |
| Late prices are taken to have moved, as for a late agent | 1 | With stalls of 30 ms, 16,000 to 43,000 more denied per million. With 9 ms, up to 3,500. |
| The same, with 10 ms more in a calm market (**chosen**) | Not run again | The turn to a second feed refuses no order. `StalePrices.ThatAreOnlyLateInASlideAreTakenToHaveSlidOn` tests the rule. |
| Refuse all once prices are 5 ms old | Not built | At full size, prices could not be proved younger for 18% of the time in `shock`, and 22 to 56% in `chaos`. |

By that rule prices are late once they are older than their least recent age and the feed's pace explain, so distance and a quiet market cost nothing.
In one pair of `chaos` runs, `agent_late` rose from 424,000 to 674,000, and all `price_move` by 1%. Other changes came with it.

## Why no cheaper rule is complete

A gateway whose prices are 6 ms old has had the same messages whether the market stood still or gapped in that time. If it approves in the first case, it does in the second, and a gap can be larger than any that it assumes.
So only refusing holds the bound, and on shared cores that refuses a fifth of all orders. The third rule would cover slides up to four scan ranges a second. For anything faster during a stall, the bound stays 50 ms.
One approval at 6 ms remained in a full-size run of `large`, whose busiest stock falls four times that fast.
