# Few messages for accounts that send few orders

## The problem

In a moving market the leaders and the agents were full, and nobody had counted what the messages between them were for.
At full size, on a `day` of 5 s, the three leaders took in 510,000 reports of use a second. Four in five had no order in them. They sent 269,000 budgets and 3.1 million terms.

A twentieth of the firm, on simulated time, showed whose they were. This is `day`, seed 7101, 8 s, with agents turning every 1 to 4 ms and leaders every 3 to 8:

| Accounts | Orders | Reports | Budgets | Changes of terms | Reviews for prices |
| --- | --- | --- | --- | --- | --- |
| Under 100 orders a second, with room for under 100 mean orders | 3% | 56% | 74% | 60% | 89% |
| Over 100 a second | 95% | 39% | 17% | 11% | 7% |

| Cause | Why |
| --- | --- |
| A debt at each tick | A gateway with one open order and no stock owed a little after each fall. It reported, was paid, gave that back after the next rise, and reported again. |
| Advice to sixty gateways | When an account's room passed the figure above which gateways block, all were told. That was two thirds of all budgets. |
| Stock for gateways with no orders | An account's first order showed its size, and 59 other gateways were granted one such order. On `shock` that was 140,000 grants a second. |
| An allowance that was a remainder | Up to 4,800 mean orders of room were all leased. So the allowance was a sliver, which each small loss cut. 42% of the changes of terms were cuts, 29% easings, 13% stops and 12% more slope. |
| Terms that followed a late word | Lateness made every account's terms tight, and so restless, just when nodes had no time. |

## What was built

All of it is for shards with many accounts. Those with few can afford to be exact.

| Change | Its gain alone, in that simulation |
| --- | --- |
| **Pads.** A gateway keeps up to 30% of its open orders' charges free, and states a growing debt half of that ahead. The ledger sizes that to a quarter of the spare. | Reports 27,700 to 15,900 a second |
| **Advice only to gateways that trade the account,** and no grants to the others while loans are quick | Budgets 16,900 to 7,700 a second |
| **No stocks by scenario unasked** while loans are quick | Stocks 1,950 to 330 a second |
| **A quick lender gets 30 to 75% of the spare,** by use. A slow account's terms are stated with twice the room to spare, whatever the lateness. | With turns of 3 to 12 and 5 to 15 ms, terms 520,000 to 155,000 a second on `day`, and 213,000 to 83,000 on `shock` |
| **A loss first takes the lender's excess,** and only then the allowance | Not measured alone |

A pad weakens no rule: a report may overstate use, and any debt beyond the last one reported is still reported at once.
The cost is that an order which can never fit gets `budget_elsewhere`, and not a block, if it is the account's first at its gateway.

## Wrong guesses

These are single runs at full size of 5 s, on seed 7101, in valid orders denied per million.

| | `day` | `shock` | Terms sent a second on `day` |
| --- | --- | --- | --- |
| Before | 405,000 | 127,000 | 3.1 million |
| Steady terms for all accounts | 466,000 | 93,000 | 1.6 million |
| And late gateways counted one by one, and fewer reviews of those that wait | 453,000 | 68,000 | 1.5 million |
| And no stocks unasked | 413,000 | 60,000 | 1.6 million |
| And only holders told of a restless account | 424,000 | 63,000 | 0.5 million |
| No guard and no blind spots at all, which is unsafe | 187,000 | 14,000 | 0.3 million |

- **Terms were the load.** A sixth as many gained nothing on `day`. The leaders were full with reports and looks, levelling starved, and the word was overdue for half of all orders. So telling only holders was left out.
- **Steady terms suit everyone.** Stated with twice the room to spare, they bear half the swing. Refusals for unseen orders doubled. Busy accounts make few of the changes and send nearly all orders, so theirs stay tight.
- **Debts could be stated ahead by a part of the debt.** A quarter more saved nothing beside the pad, and stopped full accounts more often.
- **Fewer accounts should count wholly by scenario.** Reports fell by 6%, and stops rose by a third.

## Who gets a busy leader's time

Once levelling was held to a share of a leader's time, all accounts waited in one queue by due time. Under a backlog that gives each the same share.
These are single runs of `day` at full size, 6 s, seed 7101, on a crowded host whose own lateness varied twofold between runs. So the counts say more than the denials.

| | Levellings a second: busy; slow | Reviews a second of stopped slow accounts | `budget_elsewhere` | Denied per million |
| --- | --- | --- | --- | --- |
| One queue | 500; 8,400 | 69,000 | 2.5 million | 533,000 |
| **Busy accounts have three turns in four** | 3,800; 4,900 | 72,000 | 0.9 million | 326,000 |
| And regular turns every 2 s, and late gateways counted one by one | 3,600; 4,900 | 64,000 | 0.8 million | 378,000 |
| And no look reopens a slow account | 3,200; 4,300 | 26,000 | 0.9 million | 488,000, with the host at its worst |

The second row was built. So was the last row's own change, but only while the word is late, and not for an account that blocks. Its gain in denials is unproved.

## What it costs a calm market

Simulated, with prompt nodes, 1,200 accounts on 60 gateways and seed 7105, in valid orders denied per million:

| | `peak` | `tight` | `fragmentation` |
| --- | --- | --- | --- |
| Before all of this | 155 | 1,711 | 694 |
| With it | 287 | 1,870 | 1,196 |
| After a refusal, all of the spare up to four large orders, and a fifth of the pad. Not built | 252 | 1,920 | 1,174 |
| And the lender always has 30 mean orders. Only this part was built | 195 | 1,770 | 1,186 |

Neither pads nor the cap on what is handed out explain the loss on `fragmentation`: taking either away after a refusal left over 1,050.

## What is left

In those full-size runs, half to three quarters of the refusals were for unseen orders: the word was overdue, and the swing of the worst names was charged on all that is leased.
No sizing bears that swing for a market maker, so the word must be prompt, or open orders must pay for the swing ahead. Stopped and nearly full slow accounts still make nine in ten of the reviews that it waits for.

With all that was built, and the leader's beat, single runs of 6 s on a quiet 32-core machine had no violation:

| | Seeds | Denied per million | Reports a second | Budgets | Terms sent |
| --- | --- | --- | --- | --- | --- |
| `day` | 7101; 7103; 7105 | 400,000; 154,000; 357,000 | 146,000 to 184,000 | 58,000 | 1.1 to 1.7 million |
| `shock` | 7101; 7103 | 47,000; 85,000 | 250,000 | 131,000 to 155,000 | 0.6 million |
| `full` | 7104 | 344,000 | 177,000 | 110,000 | 1.7 million |

So there are far fewer messages, and no proved gain in denials on `day`. Accounts with room for over 10,000 mean orders are still refused nearly as often as the average.

Two faults came with this work. A tally that had stopped counting kept a holding under its pad for ever, which the seeds found as `leaked_budget`, and which is fixed.
And `headroom simulate --seed 1495` fails with `denies_too_much`: an order of about 7,500 keeps getting `budget_elsewhere`. That is one of 1,600 seeds, and [the drill was wrong](bugs/order-that-fits-finds-no-stock.md).
