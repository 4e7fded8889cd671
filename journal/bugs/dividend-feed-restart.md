# A feed that restarted on an ex-date replaced true prices

**Found by** an outside test.

**How it showed.** The stock was back near its last close, and was published at the statement's 95. A short holder's equity of 145,000 read 200,000.

**Cause.** Only the feed's memory knew that the stock had traded since.

**Fix.** A new feed takes that from the ledger's last price. [The books](ex-date-restart.md) keep it too.

**Test.** `Night.ARestartedFeedReplacesNoPriceOnceTheStockHasTraded`.

**Cost.** None.
