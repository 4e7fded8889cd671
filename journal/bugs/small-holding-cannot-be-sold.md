# A full account could not sell a small holding beside a large one

**Found by** an outside test.

**How it showed.** With 100,000 of one stock and 300 of another, not one share of the second could be sold.

**Cause.** A loan of slack has 255 steps, and keeps back a part of its largest amount. Either was more than all the slack of the
small holding.

**Fix.** When a small order is refused though its gateway has all the weight, the loan is bounded to a few times that order. A
larger order lifts the bound.

**Test.** `SmallHolding.*` in `tests/simulation`.

**Cost.** Such an order needs about ten refusals, or that much patience. So may the next large one.
