# A dividend counted twice until the feed had heard of the load

**Found by** an outside test, once, on a busy machine.

**How it showed.** A holder's equity was wrong 3 s after `open-day`. In the simulator, a holder spent its dividend twice for as long as the feed
kept the old close.

**Cause.** The holders' runs began with the load, and the feed replaces the old close only at its next poll of the ledger. So each run had both the
cash and the old price. Usually the fall took the excess from the room 0.1 s later, and the next run mended the equity. But a feed that was slow, or
cut off from the ledgers, left it there.

**Fix.** An account whose books have changed gets no run while a stock that it holds is still at the close that a dividend has superseded.

**Test.** `RevisedJump.AHolderThatHasItsDividendWaitsUntilTheFeedHasDroppedTheOldClose`.

**Cost.** Those holders are refused until then, and the ledger warns of it on an open day.
