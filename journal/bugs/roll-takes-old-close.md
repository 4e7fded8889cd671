# A future's next month took the old month's close

**Found by** an outside test.

**How it showed.** A load listed the next month at 76 under the same symbol, and the feed went on repeating 70. A short holder had the difference as equity.

**Cause.** Any price ended the new contract's wait, and the feed's source knows only the symbol.

**Fix.** The load marks the old close as superseded, as it does for a dividend. So it does where the contract keeps its id and gets a later expiry.

**Test.** `Night.ALaterMonthDoesNotTakeTheCloseThatTheSourceRepeats`.

**Cost.** If the new month's first trade is near the old close, the stated price counts until one is further off, or the day ends.
