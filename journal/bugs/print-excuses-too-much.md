# Orders at a bad print were excused by holdings that had not paid for it

**Found by** an outside test.

**How it showed** A stock at 100 printed 50. Accounts sold it short at 50, uncharged for the distance, if they held worthless calls, or had a dead gateway's
bid resting, or had just sold their shares reduce-only. A holder of the stock bought puts at a bad volatility in the same way.

**Cause** An order within a holding is [excused](order-at-a-bad-print.md), as the room has lost the jump already. The holding was read from the sheet's
slopes, which are upper bounds: an option or an adopted order counts at all its units. The excuse covered a volatility too, and reduce-only orders
didn't use it up.

**Fix** A sheet lists the lots wherever its row doesn't tell them. The check prices those at both ends of the jump, and excuses no more than they have lost.
A volatility is excused only for closing that option. An order that exceeds what is left pays for the excess alone. Reduce-only orders use the excuse
up for the others. The position bounds them, so they are themselves spared a fixed part: what the holdings have lost, over what the losing ones have.

**Test** `BadPrint.OnlyWhatALowPrintHasCostTheHoldingsExcusesASale`, `OnlyItsOwnWriterIsExcusedABidAtAHighVolatility` and
`AReduceOnlySaleAtALowPrintUsesUpTheHolding`. For sound holders, `WritersAndCoveredHoldersGetOutOfARealCrashWithPlainOrders` and
`AWriterThatHasTriedBeforeCanStillBuyItsPutsBack`.

**Cost** A sheet has 4 more bytes for each option, and 8 for each name with options or fills. While a price is in doubt, the check prices the account's
options on that name, up to 192. Speed was not measured. A sheet can be 4 s behind small fills, and the excuse with it.
