# Spreads over three options went 0.1% over the limit

**Open, and not traced.** `headroom simulate --seed 3500000443` at 0ea0d356 fails as `stale_approval`, and was one of 700 seeds with ticks.

**Seen.** An account with a room of 18,449 sent spreads of a stock and three of its options, after shocks of volatility. One was approved 20.37 over what prices had allowed for 50 ms.

**What is known.** Legs are on no grid, and nine decimals come to 0.001 a lot there. So the cause is likely the third option, which is far out of the money and which other seeds lack.
