# Four shortcuts left a small doubt out

**Found by** outside tests, on real processes, and a seeded property.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a drift from 100 to 97.2, a print of 106 gave back the loss. | The run stood for the market that was left if it was within a quarter of a range. | It must be within `price_threshold`. That market has the last figure before the step. | `SmallPrint.UndoesNoDriftSinceTheRun` |
| Dormant accounts with 12,000 of room were approved 48,000. | Cards had only spans of over a range. | They have all. | `Holders.ASmallPrintUndoesNoLossOnACard` |
| A writer with 8,300 holdings was approved 55,200 on 3,000. | A large book's options counted there only by their values. | They are priced in each cell, unless over 8,192 of them are in doubt. | `SmallPrint.NorOfAWriterWithALargeBook` |
| A false price with a false volatility let 42,000 pass on 3,000. | Doubts of two grades were valued apart and added. | The wider is valued in each market that the other has left. | `SmallPrint.NorTogetherWithAFalseVolatility` |

**Cost.** In a shock, more accounts are valued in a second market, and a hedged dormant account's first order may have to wait for the leader.

**Left open.** Over 8,192 options in doubt still count only by their values. Pricing them would stall the leader, and a bound by slopes would stop every large hedged book in a 5% shock.
