# After a restart, a row of `listings.csv` confirmed its symbol's new holder

**Found by** a review.

**How it showed.** By reading: a stock is renamed, another is imported under the freed symbol, and the gateway restarts with the file unedited. The first company's ISIN then buys the second.

**Cause.** Rows were bound to instruments by symbol at each start, and the binding was only in memory.

**Fix.** The gateway notes in its data folder which instrument each row was first bound to. A row that has not changed stays there, while that instrument is listed and has no row of its own.
The first FIX order also no longer overtakes the binding.

No rule without such a note is right. A row under a freed symbol may be stale, or may have just been written for the new holder, and the two look the same.

**Test.** `FixRequests.ARowThatIsNotEditedStaysWithItsInstrumentThroughARestart`.

**Cost.** One small file. A gateway that first reads the stale row after the rename, as on a new disk, still takes it at its word. Ending that needs the ids in the books.
