# An import made cash of a bad volatility, or of a day's move

**Found by** an outside test.

**How it showed.** An account with short puts, imported with 20,000 while their volatility printed 3.0, had 101,090. One that was
imported after a close that found the feed stopped gained the whole day's rise.

**Cause.** The import took the last volatility with no test of doubt. With stale prices no closes were noted, so it took those of
an earlier night.

**Fix.** It takes the volatility from before a lone jump, and on a closed day, when the jump may be the close's, it refuses. At a
close with stale prices the leader journals the last that it heard. Nothing expires at those.

**Test.** `OwnParts.AnImportMakesNoCashOfABadVolatility`, `Days.AnImportIsValuedAtTheLastPricesOfAFeedThatStoppedBeforeTheClose`.

**Cost.** `ShardView` has one more field. A leader that has heard no price since it started still has only the earlier closes.
