# Where there can still be too much room

Each case has a test in `KnownIssueOfRoom` that is expected to fail.

| Case | What was considered, and why it is no fix |
| --- | --- |
| A print within a quarter of a range is believed. | It is the same input as an ordinary tick. Doubting every tick would hold every gain back for a minute. |
| A new order counts at a print of under two ranges. | Charging it at the worst of the span was built. It spared reduce-only orders, those no larger than a holding, and all while most names had moved, so a shock stalled nothing. But a real rise of 7% in one name then made each bid 47% dearer for a minute, and four scenarios refused sound accounts. Such an order fills at the real market unless the book is thin, so that was taken out. [Older orders](bugs/small-print-frees-open-order.md) are held. |
| Such a print lets a dead gateway's order hold less. | Counting adopted orders at the worst of the span was built. But the books don't know which were open before the step, so a restart of a gateway stopped an account that had bid after a real rise. It needs each order's age in the exchanges' sums. |
| A bid for a stock or a future at a low jump counts at the print. | Charging it at the price that was left was built, and passed [the games that show this](bugs/misprint-games-that-fail.md). But what a charge has beyond the mark counts in every scenario, so in a real crash a short would pay to buy back. Filled at its limit, such a bid loses no more than it was charged. Still open when the print ends, it counts at the market, as after any rally. |
| The gain of a print of under one range offsets the loss of a real step that is in doubt too, or of a small move in its sector. | That is the same input as a hedge in a real step. Any [other loss](#a-loss-beside-a-print) counts. |
| Prices gap while every relay is stalled. | [Only refusing](late-prices.md) holds the 5 ms, and that costs a fifth of all orders. Slides are covered. |
| The close of a hedge passes a credit limit. | Only the ledger knows that the lots are a hedge. Charging every reduce-only order would stop a full group from closing. |

## A loss beside a print

The market that a step has left was skipped where the run was taken in it. First it came to be valued if a holding in another sector had lost.
`experiment_storms --rate 100000 --accounts 2000 --gateways 12`, on simulated time, one run each. It was not timed at full size.

| Valid orders missed per million | Before | For a loss of over 3% | For any loss past the threshold, as kept |
| --- | --- | --- | --- |
| `shock`, seed 1 | 1,440 | | 1,440 |
| `day`, seed 1 | 8,064 | 7,747 | 7,601 |
| `day`, seed 2 | 5,057 | 5,147 | 5,262 |

The worry was a leader's turn. But most accounts have a fill since their run, and were valued in that market already. The rule added no valuation to the 88,949 of the shock, and 436 to the day's 143,044.
`GainOfAPrint.HidesNoLossInAnotherNameBeforeTheNextRun` is its test.

A loss in the print's own sector was then left out, for fear of stopping hedges in a real step. Counting each such loss was tried, and did stop one: the whole sector fell by 5%, which was a step for one leg alone.
So there, and in a market that has stepped as a whole, a loss counts if it is as large as a step and has lasted. What a print can still hide in its sector is under half a range.
The cheap bound between valuations also nets a print's gain with a loss that comes at the same moment. Giving it no credit for any price in doubt was built too.

| Missed per million, by the same command | Before | With the widest form of both |
| --- | --- | --- |
| `shock`, seed 1 | 1,526 | 1,427 |
| `day`, seed 1 | 9,255 | 9,134 |
| `day`, seed 2 | 6,070 | 6,322 |
| `day`, seed 3 | 75,005 | 76,317 |

They differ by under 7% either way, and no run had a violation. But that form, which also netted nothing while a sector had stepped, took the last day from 184,678 valuations to 200,445. Sparing such times left 188,853.
The change to the bound was taken out: `HidesNoLossThatComesWithIt` passes without it, with two sizes of print, probably as the bound's own doubt calls for a valuation. The narrower rule that is kept was not timed by itself.
The two other new tests of `GainOfAPrint` fail without that rule.

## What the fixes beside these cost

`717be67` and `f8d55c0` in turn, on `headroom bench shock --seconds 10 --seed 7201` and one 32-core AMD EPYC virtual machine. No run had a violation.

| | Missed per million | Denied | Yield in the shock's first second |
| --- | --- | --- | --- |
| Before | 121,765; 83,804; 82,117 | 97,346; 62,389; 62,141 | 0.61; 0.63; 0.63 |
| After | 77,411; 62,138; 84,384 | 58,871; 41,955; 59,768 | 0.65; 0.75; 0.65 |

That step has the fixes for gains on fills, false deficits, late prices and small doubts. No cost shows. `day` was not timed.
