# A gateway that started during a bad print took it for the truth

**Found by** an outside test.

**How it showed** A stock at 100 printed 300, and a gateway restarted. A flat account with 100,000 bought 2,000 at 300 through it. Afterwards that gateway
refused sound sales at 100.

**Cause** It measured what an order overpays from the first price that it saw. The contract's price can't stand in, as it may be months old.

**Fix** A shard's first update to a new gateway has the figures that its leaders have journalled as lasting. They come before the lease.

**Test** `BadPrint.AGatewayThatStartsDuringAPrintKnowsWhatHadLasted` and `AGatewayThatStartsDuringAPrintOfTheStatedPriceChargesForTheTrueOne`.
`AGatewayThatStartsDuringAHighPrintSellsNoPutCheaply` now asks for the true charge after the print, where it asked for the print's.

**Cost** That update has 8 more bytes for each underlying, and for each option that has left its contract's volatility.
