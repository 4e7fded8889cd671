# A flickering volatility stopped rich accounts beside a lost gateway

**Found by** an outside test.

**How it showed** An option that nobody held was quoted at 0.30 and 0.31 in turn. With one gateway paused, 165 of 267 orders of an account with
100,000,000 of room were refused on another.
With no fault, quotes of 0.30 and 0.40 refused a quarter of the orders of an account that held other options.

**Cause** The allowance for unseen orders grew with the sum of all changes of volatility, which is the length of the path and not the distance.

**Fix** The path is cut into windows of five sizes. In each, an option counts for the span of its volatility alone, and the least bound of any size
holds. Ledgers and gateways share it.

**Test** `UnseenVolatility`, `VolatilitySwings`.

**Cost** 60 bytes for each option in each leader and gateway, once volatilities tick. Speed: not measured.
