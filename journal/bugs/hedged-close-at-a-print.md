# A reduce-only order was spared a jump that its hedges had hidden

**Found by** an outside test.

**How it showed** A holder of 1,000 shares with puts on 800 sold them reduce-only at a print of 50 for 100. The print had cost its room 11,018, the sale lost
50,000, and the room ended at -29,612. The short calls of a risk reversal were bought back at a bad volatility in the same way.

**Cause** A reduce-only order was spared all of the jump unless the account's holdings could lose, net, in the same move of the price as the order. A partial
hedge doesn't turn that sum, and a hedge of the volatility is not in it.

**Fix** That test now spares only the larger margin. If any holding on the underlying has gained by the jump, the order pays for that part of it.

**Test** `BadPrint.AReduceOnlySaleOfPartlyHedgedStockPaysForWhatTheHedgeHasGained` and `ARiskReversalsShortLegIsBoughtBackAtAHighVolatilityForWhatItOverpays`.
For a sound holder, `ALightlyHedgedHolderInDeficitSellsAllInARealCrash`.

**With a bad volatility too**, the hedge's gain was worked out at that volatility, and a sale of shares was spared too much. It now includes what the volatility has gained
(`BadPrint.WhatAHedgeHasGainedByADoubtedVolatilityCountsToo`). An order in an option still takes the two doubts apart.

**In a deficit** that fix refused every such close in a real fall, since a charge above the margin counts in all scenarios and a deficit has no room in its worst. A close
there now pays the larger of its margin and the hidden part, and not their sum (`HedgedDeficit.SellsAllInARealCrashIfItsHedgeHasGainedLessThanTheMargin`).
If the print is false, it can so deepen the deficit by up to its own margin (`HedgedDeficit.IsNotDeepenedByASaleAtAFalsePrint`, expected to fail).

**Still open** A holder in deficit whose hedges have gained more than that can't sell until the price has lasted. Sparing it all is the overspend above.
`HedgedDeficit.SellsAllInARealCrashWhateverItsHedgeHasGained` is expected to fail.

**Cost** For `gain_wait` after a real lone jump, a hedged holder needs room for what its hedges have gained. An account with over 192 options is spared
as before, since its sheet doesn't list them.

**Since then** [the one rule for doubt](../one-rule-for-doubt.md) spares no close, so none deepens a deficit: `HedgedDeficit.IsNotDeepenedByASaleAtAFalsePrint`. Once the jump is confirmed, what a hedge has gained holds up no sale: `SellsAllInAConfirmedCrashIfItsHedgeHasGainedMore`. The old test of that had 55 puts, and selling the shares beside those really deepens the deficit.
