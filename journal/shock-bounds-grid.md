# Bounding the limit after a price move

## The problem

A 5% shock outdates every run at once, and a new one costs 0.26 to 1.9 s for each account. Until it
comes, the ledger can lease only under a lower bound on the new limit. A bound that is too high
overspends. One that is too low denies orders that had room. It must also cost nanoseconds for each
underlying, because the ledger evaluates it for thousands of accounts whenever prices move.

## The options

| method | the bound |
| --- | --- |
| flat haircut | The limit, less four times the largest move: 20% in a 5% shock. |
| slope | The limit, less each holding's notional x (1 + scan range) x its move. |
| worst cell | The limit, plus each underlying's worst change under any shock (a "cell"). This is the usual grid for each underlying, here worked out at the exact prices, so no such grid can beat it. |
| shipped | The true limit for a common move of all prices, kept on a grid of 17 points. The worst cell is taken only for each underlying's distance from that move. |

`build/experiment_shock_bounds` builds all four and compares them with a new run. Each row is 1,000
seeded accounts of 25 holdings, with equity twice their margin, and no cover. A figure is the share of
the true limit that the method keeps, counting nothing above the run's limit. "Unsound" counts
accounts whose bound was above the truth. "Hedged" is half short; "mixed" is 30% short and 20%
options; "covered" adds a position in the underlying to each option.

| move | portfolios | flat haircut | slope | worst cell | shipped |
| --- | --- | --- | --- | --- | --- |
| all -5% | long | 100.0% (1000 unsound) | 84.9% | 84.9% | 100.0% |
| all -5% | short | 80.0% | 56.3% | 100.0% | 100.0% |
| all -5% | hedged | 85.1% (129 unsound) | 14.1% | 90.3% | 100.0% |
| all -5% | mixed | 95.0% (515 unsound) | 23.5% | 77.2% | 99.8% |
| all -5% | options | 85.9% (175 unsound) | 0.2% | 56.0% | 99.2% |
| all -5% | covered | 85.0% (138 unsound) | 2.6% | 83.1% | 99.8% |
| all +5% | long | 80.0% | 56.3% | 100.0% | 100.0% |
| all +5% | short | 100.0% (1000 unsound) | 100.0% | 100.0% | 100.0% |
| all +5% | hedged | 87.3% (279 unsound) | 14.9% | 95.3% | 100.0% |
| all +5% | mixed | 80.7% (28 unsound) | 18.9% | 98.0% | 100.0% |
| all +5% | options | 86.5% (262 unsound) | 0.2% | 56.9% | 99.2% |
| all +5% | covered | 87.2% (281 unsound) | 2.7% | 87.1% | 99.8% |
| each -3 to -7% | long | 99.9% (978 unsound) | 84.9% | 84.9% | 100.0% |
| each -3 to -7% | short | 72.6% | 56.3% | 100.0% | 100.0% |
| each -3 to -7% | hedged | 77.8% (51 unsound) | 14.2% | 90.3% | 99.0% |
| each -3 to -7% | mixed | 89.5% (258 unsound) | 23.7% | 77.3% | 97.1% |
| each -3 to -7% | options | 78.9% (87 unsound) | 0.2% | 56.5% | 93.3% |
| each -3 to -7% | covered | 77.9% (61 unsound) | 2.8% | 83.2% | 97.8% |
| one sector -10% | long | 67.9% | 98.0% | 98.0% | 100.0% |
| one sector -10% | short | 63.7% | 92.0% | 100.0% | 100.0% |
| one sector -10% | hedged | 66.7% (11 unsound) | 85.7% | 98.5% | 98.5% |
| one sector -10% | mixed | 66.8% (2 unsound) | 88.2% | 97.2% | 97.2% |
| one sector -10% | options | 66.3% (11 unsound) | 69.1% | 94.0% | 92.7% |
| one sector -10% | covered | 66.0% (8 unsound) | 76.9% | 97.5% | 97.3% |

## Why the common move

The flat haircut is wrong both ways, because the loss follows the positions and not the limit. It
overspends for every long account in a fall, and takes a fifth from every short one that has just
gained. The slope bound is sound but ignores direction and hedges, and leaves a hedged account 14%.

The worst cell looked like the answer, and it still loses 15% on a plain long portfolio. A long
stock's largest change is in the scenario where it *rises*, which is never that portfolio's worst. A
shock is mostly one common move, and for that the run can work out the true limit in advance, with
all its hedges. Only the scatter around it has to be bounded loosely.

`bound_at` takes the best of three sound bounds: from the mean move, from no move, and the sum of each
underlying's worst value, which is exact when nothing is hedged. Stocks and futures need no grid of
their own, since they are linear. The cost is 5 ns for each underlying without options and 26 to 39 ns
with (over several runs on a shared machine), and 2.3 KB for an outcome of 25 underlyings.

## What failed

The first version scaled the run's margin by the mean move, in place of tabulating the common move.
That is exact for stocks, and it was expected to do for options. It kept 54.5% of an option
portfolio's limit in the 5% fall, and 91.8% of a mixed one's: a little worse than the worst cell on
options, whose scenario losses don't scale with the price. The table of common moves brought those
to 99.2% and 99.8%. It raised the time of 12,000 opening runs from 0.87 s to 1.0 s.

## Between the grid points

A bought option sags below the line between two grid points, so plain interpolation is unsound. Each
point is lowered by a quarter of the step times the change of slope, which convexity proves to be
enough. That is about twice the real sag, and is why the worst cell, at exact prices, wins a few rows.
It also puts an option portfolio's bound slightly under its limit when nothing has moved.

The property tests search the cover for the worst prices, and sweep the grid in steps of 0.1%. They
failed for each of three planted bugs: no allowance for sag, skipping the grid points inside the
cover, and taking the better of the two slopes.

## Left open

When only one sector moves, the mean move fits nobody, and an option portfolio keeps 92.7%. A table
for each sector would help, at the price of a larger outcome.
