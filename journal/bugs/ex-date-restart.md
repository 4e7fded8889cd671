# A restart of everything on an ex-date replaced a live price

**Found by** an outside test.

**How it showed** A stock had traded, and was back near its last close. Once the feed, the relays and the ledgers had restarted, it was published at
the statement's price.

**Cause** Only their memories knew that it had traded.

**Fix** A leader journals that a stock has left its superseded price, by the feed's own rule, and a new feed reads that from the books. Taking any
second price for a live one would need no record, but a source's quotes wander before the first trade, and the dividend would then count twice.

**Test** `RevisedJump.AStockThatHasTradedOnItsExDateIsKnownAfterARestartOfEverything`, `Night.ARestartOfEverythingOnAnExDateReplacesNoLivePrice`.

**Cost** A field in `ShardView`, and a part of the record `StocksFollowed`.
