# A feed that ran on through a restore gave one stock another's price

**Found by** an outside test.

**How it showed.** After a restore, the next import got the id of a stock that the backup lacked. Equity of 100,000 read 5,000,000.

**Cause.** The feed only ever added to what it knew of the symbols.

**Fix.** A restore restarts every relay. So a relay that has just started is answered only after the feed has learnt the symbols anew. If they differ,
values stay with their symbols, and the feed begins a new life.

**Test.** `Vouching.ARelayThatStartsAfterARestoreGetsNoPriceOfASymbolThatIsGone`, `Published.APriceStaysWithItsSymbolThroughARestore`.

**Cost.** With a firm's own feed, a restarted relay waits for one look at shard 0, which is polled every 100 ms, or for as long as that shard has no
leader. The other relay serves meanwhile.
