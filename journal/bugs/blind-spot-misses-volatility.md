# A lost gateway's far options were under-allowed for when a volatility rose

**Found by** an outside test.

**How it showed** An offer of far calls, charged 8,582, needed 231,200 once the volatility had doubled. Its gateway was dead, and another went on
approving for 0.9 s.

**Cause** The allowance was linear in the volatility, and a far option's value is convex in it.

**Fix** The bound follows the normal tail, down to the least charge of the most leveraged option whose volatility has moved. It multiplies with the
stretch by prices.

**Test** `UnseenVolatility`, `OrderStretch`.

**Cost** While a gateway or an exchange is not heard, a change of volatility takes two to three times as much room as before, and a doubling up to a
hundred times what is unseen.
