# A late trade was paid out at the opening price

**Found by.** An outside test.

**How it showed.** A trade at 0.50 in a delisted stock came just as `open-day` gave its place back, and was paid out at
100.

**Cause.** Holdings that depart were settled at the contract's price.

**Fix.** They are settled at the instrument's final price, or else the last close. Records of version 2 replay as
before.

**Test.** `Revised.ATradeThatComesAsItsStockDepartsIsPaidOutAtTheLastPrice`.

**Cost.** None known.
