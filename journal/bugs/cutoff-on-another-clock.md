# A trade was booked on top of the statement that had it

**Found by** an outside test.

**How it showed.** The position was 2,000 for 1,000 if the venue's clock was a minute fast, or if the trade came just after the load.

**Cause.** TransactTime was compared with the cluster's clock. And an adapter asks shard 0 for cutoffs only every 0.1 s.

**Fix.** Each trade carries the lead of its session's SendingTime. Once a tool has asked whether all is at rest, and until a cutoff or the open day is heard, a trade waits up to 0.5 s and is then judged. Making the load wait for the adapters would not help a trade that comes between the ledger's step and theirs.

**Test.** `Unread.ALoadsCutoffIsOnTheVenuesClock`, `Unread.ATradeThatComesJustBeforeTheWordOfALoadIsHeld`.

**Cost.** Such trades are booked 0.5 s later. A skew between the adapter's clock and shard 0's is not measured.
