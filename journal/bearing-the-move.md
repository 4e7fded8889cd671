# Bearing a move while the word or the agent is late

## The problem

Accounts with room for 10,000 mean orders were refused for prices nearly as often as the average. Nobody had set the guard's terms beside those accounts' true room.
The questions for a 32-core machine were by how much each term overstates, and what is denied without it.

## Ceilings

Single runs of 6 s at full size, before busy accounts had [their own word](two-words.md). Valid orders denied, per million. The last two rows are unsafe.

| | `day` 8201 | `shock` 8203 |
| --- | --- | --- |
| As it was | 102,000 | 69,000 |
| No swing on unseen orders | 45,000 | |
| No guard at the gateway | 29,000 | 38,000, with 61 violations |

So no change to the guard alone reaches the targets. The rest was `budget_elsewhere`, stops and `prices_stale`.

## What the refusals looked like

One refusal in 40 was written down with its terms, and joined to the leader's last review of its account. These are medians, with the 80th percentile in brackets, as parts of the account's room.
The runs were at full size on a quiet 32-core machine, and already had a first form of the sizing below.

| Dearest term | In use | Allowance | `unlisted` | Slope on offer; held | The stretch that was charged |
| --- | --- | --- | --- | --- | --- |
| Unseen orders, `day` 8201 | 0.41 | 0.13 | 1.2 (2.2) | 0.08 (1.1); 0.04 (0.11) | 0.23, with the word 12 ms overdue |
| Unseen orders, `shock` 8203 | 0.41 | 0.19 | 1.0 (1.8) | 0 (0.53); 0 (0.02) | 0.9, with the word 110 ms overdue |
| A stop, `shock` 8203 | 0.78 | 0.35 | 2.9 (12) | 0.38 (7.7); 0.1 (0.47) | 0.9 |
| A late agent, `day` 8205 | 0.1 | 0.3 | 0.8 | | Two in three had the opening's whole scan range, on a gross of 1.8. The net was 0.6. |

- **Slope on offer was 10 to 30 times the slope in use** for the worst fifth, since the lender was offered slope for all of an account's slack.
- **The guess for a late agent** was three times too high for counting the gross, and up to four times for the size of the gap. It also lasted 100 ms beyond the opening.
- **The busiest makers really use 40 to 65% of their room.** No sizing gives them an allowance of over about 0.4 of what is leased, and the worst fall plus the worst rise is about 0.17 or more in nine refusals of ten on `day`.

## What was built

| Change | Why |
| --- | --- |
| The assumed gap is as large as the largest move of the names that have opened, between a quarter of a scan range and one. It fades as the last half of the names open. | Futures show how far the market has gone. |
| It counts only once the agent's prices are 4 ms old. | Younger ticks are within the 5 ms bound. |
| A guess is charged on the book's net exposure, and on at least a quarter of its gross. | It stands for a move of the whole market. |
| A busy account's idle slope is at most two large orders, four surges and half of what it holds. | A larger closing order is refused until the ceiling has been raised. |
| The lender's share yields by up to 30% to the terms that gateways have. So a busy account's allowance is stated with a quarter to spare, and not 70%. | The lender's share changes with no message. |
| The lender's extra for bursts is gone, and the ceiling is the only cap. A busy account's is half as high again, up to 85% of the spare. | The extra was in no terms, so it wore the allowance down. |
| A word fills one cache line, apart from its ladder, and an order fetches only its own shard's. | Each order had fetched 14 lines of words. Not timed apart. |

The first three [were taken out again](#the-smaller-guess-lost). None of these is a rule that a promise rests on. The guess is a best effort during stalls, and the rest is policy within the pledges.

## What it gains

Simulated, a twentieth of the firm for 5 s, single runs. The build lacked the higher ceiling of the sixth row, which was added for the rise in `budget_elsewhere`. Counts are of orders.

| Before; after | Late agent | Unseen orders | `budget_elsewhere` | Missed per million |
| --- | --- | --- | --- | --- |
| `day` 8201, agents' turns 2 to 6 ms apart | 3,904; 57 | 0; 0 | 2,323; 3,583 | 13,696; 7,564 |
| `day` 8205, the same | 9,802; 136 | 0; 0 | 7,474; 12,795 | 39,400; 30,043 |
| `day` 8201, ledgers 40 ms away | 0; 0 | 50,624; 41,498 | 40,209; 38,749 | 263,194; 242,602 |

With turns 5 to 20 ms apart, six more days of 2 s missed 16 to 27% fewer. All of that gain was the guess's, and unseen orders were no better. None had an approval over the true limit.
Six runs of `hostile`, three of them with such turns, had no violation. They had 46 approvals over the true limit after 5 ms, where the build before had 48.

At full size, in turn, for 8 s. **The host was crowded:** the cores waited 49 to 102 s for it in each run, and an empty check was late for 2 to 14% of its orders. So these show a direction at most.

| Before; after | Denied per million | Refused for a late agent | Stopped | Over the true limit |
| --- | --- | --- | --- | --- |
| `day` 8221 | 465,000; 373,000 | 64,000; 35,000 | 396,000; 107,000 | 0; 0 |
| `day` 8223 | 605,000; 390,000 | 147,000; 25,000 | 521,000; 537,000 | 0; 0 |
| `day` 8225 | 390,000; 430,000 | 167,000; 44,000 | 591,000; 1,696,000 | 0; 0 |
| `shock` 8227 | 113,000; 95,000 | 104,000; 107,000 | 223,000; 211,000 | 0; 0 |

None had a violation. Roomy accounts were still denied nearly as often as the average. The stops on 8225 were not traced.

## The smaller guess lost

On a quiet host, `day` 8615 then approved 108 orders over the true limit after 5 ms. So one build played that day for 10 s with each guess in turn, four times. None had a violation.

| | A whole scan range on the gross | The smaller guess |
| --- | --- | --- |
| Denied, thousands per million | 160; 152; 182; 175 | 172; 175; 181; 193 |
| Over the true limit at their instant | 86; 141; 132; 132 | 217; 198; 194; 238 |
| After 5 ms | 0; 0; 12; 0 | 0; 16; 1; 0 |
| The slowest, in ms after its tick | 3.0; 4.0; 6.9; 3.6 | 4.9; 5.7; 5.0; 4.7 |

It saved no orders, and used up the whole margin of the 5 ms at the opening gap. So the larger guess is back, and the smaller is [a patch](../experiments/smaller_guess.patch).
The 6.9 ms came a second after the opening, so it has another cause, which is not traced. Simulated time had shown a large gain and no cost.

## Tried, and not kept

Simulated as above, before the second word. [The trial](../experiments/allowance_first.patch) sized every busy account's leases to bear a swing of 0.8, however prompt the word.

| Missed per million | `day` 8201, late nodes | `day` 8205, late nodes | `shock` 8203, late nodes | `day` 8201, far ledgers |
| --- | --- | --- | --- | --- |
| Before | 91,683 | 233,222 | 11,781 | 263,500 |
| Leases that bear 0.8 | 86,806 | 232,538 | 6,990 | 227,441 |
| And terms with 8% to spare, for 60% more of them | | 223,783 | | 221,760 |
| And half as much for what is in use | | 231,317 | | 219,267 |

At full size its `shock` denied 81,000 for 84,000. Holding more back mostly trades one reason for the other.

| Not built | Why |
| --- | --- |
| A cap on what a lease puts in one name | A gateway has about 80 of a maker's orders, so no cap under about an eighth would do. All gateways may choose the same eight names. |
| The larger of the fall and the rise, for their sum | Bids and offers net by scenario, so both slopes are really there. |
| Each order prepays its name's usual step | It is the one tighter bound that seems sound, and [might halve the swing](swing.md#what-is-left). It needs a width for each name in the feed, a second part in each charge, and room kept back for fills. |
| The lender freezes money for a gateway that asks | It helps only with quick loans, where the word should be prompt. |

## Late answers

In the same instrumented runs, late approvals were put down to the larger part of their wait. Per million orders, with an empty check late for 10,000 to 21,000:

| | The thread got its core late | Its own loan | Earlier orders of its thread | Its own check |
| --- | --- | --- | --- | --- |
| `day` 8201 | 44,700 | 4,600 | 3,800 | 200 |
| `shock` 8203 | 49,000 | 7,100 | 1,200 | 300 |

So a late answer waits for the four other threads on its core, and not for the guard's sum. An approval took 0.7 to 0.9 us, a refusal 1.3 to 1.7, and an order that must wait for a loan 5 to 6 before it waits.
Those were 3 to 5% of the orders and about a fifth of the time in checks.

## What is left

An overdue word still charges the worst name's swing on all that is leased, and that is still the largest cause. The agent's profile is still flat. With late words, following them took 7% of it in a small run, half of that for the ladders.
