# Only a restarted feed's first batch counted as its first values

**Found by** an outside test, on real processes.

**How it showed.** A feed restarted, gave its stocks, and a second later an option's old volatility. That ended a doubt, and 28,800 was approved on a room of 3,000.

**Cause.** One flag stood for the whole feed.

**Fix.** Each figure waits for the new feed to give it. A value that the feed has from the ledger is not its own.

**Test.** `Course.ARestartedFeedsFirstValueEndsNoDoubtInWhicheverBatchItComes`.

**Cost.** A few more doubts after a restart.
