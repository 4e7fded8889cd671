# A future's next month took the old month's close

**Found by** an outside test.

**How it showed.** A load listed the next month at 76 under the same symbol, and the feed went on repeating 70. A short holder had the difference as equity.

**Cause.** Any price ended the new contract's wait, and the feed's source knows only the symbol.

**Fix.** The load marks the old close as superseded, as it does for a dividend. So it does where the contract keeps its id and gets a later expiry.

**It came back on the second day.** The mark ended with its day, on the guess that everything trades daily. A far month may not, and the source then still repeats 70: a short of ten
went from 100,000 to 160,000. A dividend did the same. Now each day's start carries the mark on until the books have it as outlived, and a second roll supersedes what the source repeats.
The command carries it and not the ageing, so that old journals give the books that they did. The code that carried it over a holiday forgot to age a future, which is mended too.

**Test.** `Night.ALaterMonthDoesNotTakeTheCloseThatTheSourceRepeats`, `Quiet.ARolledFutureTakesNoOldCloseUntilItTrades`, `Quiet.ADividendCountsOnceUntilItsStockTrades`.

**Cost.** If the new month's first trade is near the old close, the stated price counts until one is further off. Each load states it anew. A feed gives prices and no times of trades,
so a source that repeats its close, or a quote around it, sends just what such a trade would. No rule on those prices can serve both. `AFirstTradeNearTheCloseBeforeADividendCounts` is expected to fail.
