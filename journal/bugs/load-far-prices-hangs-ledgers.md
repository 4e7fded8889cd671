# Many stocks that awaited a price hung the ledgers

**Found by.** An outside test.

**How it showed.** A load had 2,000 stocks far from the feed. No leader lasted, also after a restart.

**Cause.** Every update and answer scanned all instruments once for each waiting stock, and several other passes were
quadratic.

**Fix.** Only the underlyings are listed, as gateways apply that to their options. The waiting stocks are kept sorted,
and one record can end many waits in one pass.

**Test.** `Revised.StocksThatAwaitAPriceAreListedWithoutTheirOptions`.

**Cost.** `rules` no longer lists a waiting stock's options.
