# A future's next month lost its symbol's rules, and its old options stopped the load

**Found by** an outside test.

**How it showed.** A load listed the next month under a restricted symbol, and orders in it were approved. If the files still had a row for an expired
option on the old month, the load failed.

**Cause.** Restrictions and controls go by id, and the new month has a new one. The option's row named the symbol, and so seemed to change its underlying.

**Fix.** The books hand the rules on with the symbol. An option that has expired on both sides is not compared, and counts at the old month's close.

**Test.** `Night.ALaterMonthKeepsItsSymbolsRulesAndLetsTheOldOptionsExpire`.

**Cost.** None.
