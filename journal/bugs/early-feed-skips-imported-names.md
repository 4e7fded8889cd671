# A feed that started before the ledgers vouched for stocks that it never priced

**Found by** an outside test.

**How it showed.** An imported stock stood at its import price of 100 while it traded at 50, and equity of 100,000 read 600,000.

**Cause.** With no answer from shard 0, the feed took the founding files for all the symbols that there are.

**Fix.** The feed answers no relay until shard 0 has told it the symbols. Values that come earlier are kept by symbol, and applied then.

**Test.** `Vouching.ItWaitsForTheLedgersSymbolsAndForAPriceForEach`, `Published.ValuesThatComeBeforeTheSymbolsAreKeptForThem`.

**Cost.** A feed that starts while shard 0 has no leader prices nothing until it has, so the other shards wait too. Until then a wrong symbol is not
refused.
