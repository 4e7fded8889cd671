# An ISIN confirmed another company's stock, and pence passed for pounds

**Found by** an outside test.

**How it showed.** After a rename and an import under the freed symbol, the first company's ISIN bought the second. A bid of 150 with `15=GBp` went out as 150 pounds.

**Cause.** Listings were kept by their founding symbols, and currencies were compared without case.

**Fix.** Listings are kept by instrument id. A minor unit is another currency. The rows of `listings.csv` get their ids when the gateway has heard the ledgers.

**Test.** `FixRequests.AListingStaysWithItsInstrumentAndPenceAreNotPounds`.

**Cost.** None. A restart needed [a further fix](listing-moves-at-a-restart.md).
