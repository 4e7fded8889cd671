# Budget was recalled from two gateways in turn, without end

**Found by** the simulator, in one of 4,000 new seeds: 4003822. The other that failed among them is [a bug of its own](cap-cancels-too-many.md).

**How it showed.** With nobody trading, a fifth of a cent went back and forth between two gateways, once each round trip. No answer was wrong.

**Cause.** A stock of less than one mean order had its target for its low mark. A grant rounds up, so the stocks together came a millionth beyond
the pool, and one was recalled. A recall leaves a hair less than the target, which was then low, and called for the next.

**Fix.** Unless an order or a lower limit presses, a surplus that is only rounding is not recalled. A lower low mark ended it too, but moved
whole stocks that had stayed.

**Test.** `IdleBudget.IsNotRecalledToAndFroOverRounding`, where it cost 5,000 updates a second. `Seed.BudgetsComeToRestWhenNobodyTrades` keeps the seed.

**Cost.** None known.
