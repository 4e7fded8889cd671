# Where there can still be too much room

Each case has a test in `KnownIssueOfRoom` that is expected to fail.

| Case | What was considered, and why it is no fix |
| --- | --- |
| A print within a quarter of a range is believed. | It is the same input as an ordinary tick. Doubting every tick would hold every gain back for a minute. |
| A print comes between an operator's look and `confirm-prices`. | The command names no figure, so the ledger can't know what was seen. Ignoring the last seconds' moves would fail a real gap that is confirmed at once. The fix is a command that takes the figure, and is not built. |
| A print of under two ranges lets an open order hold less. New orders count at it too. | Counting orders at the worst of such a span would charge every sale in a 5% fall for the fall, and so stop full accounts from closing. Keeping only older orders at their earlier marks needs the time of each mark, and a second pass over millions of orders when the doubt ends. Neither was built. |
| Prices gap while every relay is stalled. | [Only refusing](late-prices.md) holds the 5 ms, and that costs a fifth of all orders. Slides are covered. |
| An option falls under parity while no ledger is heard. | A gateway's guard has slopes for prices and volatilities, and no slope bounds a discount. Refusing all holders of options at each new discount would let one bad quote stop them. The gateway's budget and lease bound the cost. |
| The close of a hedge passes a credit limit. | Only the ledger knows that the lots are a hedge. Charging every reduce-only order would stop a full group from closing. |

## What the fixes beside these cost

`717be67` and `f8d55c0` in turn, on `headroom bench shock --seconds 10 --seed 7201` and one 32-core AMD EPYC virtual machine. No run had a violation.

| | Missed per million | Denied | Yield in the shock's first second |
| --- | --- | --- | --- |
| Before | 121,765; 83,804; 82,117 | 97,346; 62,389; 62,141 | 0.61; 0.63; 0.63 |
| After | 77,411; 62,138; 84,384 | 58,871; 41,955; 59,768 | 0.65; 0.75; 0.65 |

That step has the fixes for gains on fills, false deficits, late prices and small doubts. No cost shows. `day` was not timed.
