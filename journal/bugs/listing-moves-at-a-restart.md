# After a restart, a row of `listings.csv` confirmed its symbol's new holder

**Found by** a review.

**How it showed.** By reading: a stock is renamed, another is imported under the freed symbol, and the gateway restarts with the file unedited. The first company's ISIN then buys the second.

**Cause.** Rows were bound to instruments by symbol at each start, and the binding was only in memory.

**Fix.** The gateway notes in its data folder which instrument each row was first bound to. A row that has not changed stays there, while that instrument is listed and has no row of its own.
The first FIX order also no longer overtakes the binding.

No rule without such a note is right. A row under a freed symbol may be stale, or may have just been written for the new holder, and the two look the same.
So a gateway with no note asks who had the symbol at the founding. If that instrument is listed under another and has no row, the founding file's ids decide. If it has none, the row confirms nothing, and there is an alert.

**Test.** `FixRequests.ARowThatIsNotEditedStaysWithItsInstrumentThroughARestart`, `FixRequests.ANewGatewayTakesNoStaleListingForTheSymbolsNewHolder`.

**Cost.** One small file. A sound row under a freed symbol may need a row for the renamed instrument beside it. If the symbol's former holder was itself imported, a gateway with no note still takes the stale row at its word: the books keep no former symbols. `KnownIssue.ANewGatewayTakesNoStaleListingOfAnImportForTheSymbolsNewHolder` shows that.
