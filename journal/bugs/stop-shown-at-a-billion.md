# A waiting stop was shown at a price of 1e9

**Found by** an outside test.

**How it showed.** The API, the console and `account` gave that for a reduce-only stop, and the API gave -9.2e12 for a
denied market order.

**Cause.** They printed the values that stand for those inside a gateway.

**Fix.** The API gives null, and the others say "at a stop" and "at market".

**Test.** `Documents.AWaitingStopAndADeniedMarketOrderShowNoMadeUpPrice`.

**Cost.** A program that reads these prices must allow for null.
