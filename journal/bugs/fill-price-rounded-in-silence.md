# A fill's seventh decimal was rounded in silence

**How it showed.** 100 yen futures at 0.0066675 were booked at 0.006668, which is 625 too dear.

**Cause.** The books count in millionths, and the adapter rounded whatever it read.

**Fix.** The link passes on the venue's own digits. The books, which know the multiplier, hold the trade if rounding changes its value by half a cent. A smaller rounding is logged.

| Also considered | Why not |
| --- | --- |
| Hold every price with a seventh decimal. | Average prices and a venue's floating-point noise would stop accounts over nothing. |
| Book it as two fills, at the millionths on either side. | That is exact only for some quantities, and tells the client of prices that never traded. |
| A finer price. | It changes every stored record and the wire format, for contracts that can be listed in a larger unit. |

**Test.** `Units.APriceIsRoundedOnlyIfThatCostsUnderHalfACent`.

**Cost.** Each half-tick fill of such a contract needs an operator, unless the contract [states its tick](../ticks.md).
