# Mass cancels by symbol stalled the exchanges

**Found by** an outside test.

**How it showed.** A client pulled 300,000 orders with 3,000 requests, and others were refused for seconds.

**Cause.** Each request passed over all of the account's orders.

**Fix.** The first builds an index of the account by instrument, which is kept until it has doubled.

**Test.** `Cancels.BySymbolCostAboutWhatTheirOrdersDid`, `Cancels.BySymbolFindOrdersInSlotsThatWereUsedAgain`.

**Cost.** One look-up for each new order while any account has an index; not measured.
