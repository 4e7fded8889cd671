# While a bust was held, `correct` counted no trade of that account

**Found by** a review.

**How it showed.** An outside trade that was booked by hand used no daily value and no locate, if the adapter held a bust or a correction for the account.

**Cause.** The adapter named only the account, and any `correct` for it was taken for that reversal.

**Fix.** It also names the instrument, and for a bust of a known trade the side and the most lots. Anything else counts as a trade.

**Still open** for a new trade that fits all of those: nothing in the command tells it from the reversal. Dismiss the bust first.

**Test.** `Unread.OnlyWhatUndoesAHeldBustsTradeCountsAsItsReversal`. `KnownIssueAtAVenue.ANewSaleThatFitsAHeldBustOfAPurchaseCounts` is expected to fail.

**Cost.** None.
