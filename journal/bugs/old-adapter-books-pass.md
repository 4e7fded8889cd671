# Old or empty books passed an exchange node's check

**Found by** an outside test.

**How it showed.** An adapter's older copy ran at its second start, or after one failed read of the saved refusal. Empty
books ran if there had been no fill. Forgotten orders then outlived a kill. The simulated exchange had no check at all.

**Cause.** The check used the drop copy's length at the latest start, which the venue's resends had lengthened. A read
error counted as no refusal. And an order leaves nothing on a drop copy.

**Fix.** The length is saved until its shard has confirmed. A read error stops the start. New orders put an event on
shard 0's drop copy, at most every 250 ms. The simulated exchange stops if a ledger is ahead of it.

**Test.** `BrokerTest.TheVenuesResendsDoNotMakeOldBooksLookWhole`,
`BrokerTest.EmptyOrOlderBooksDoNotPassForOnesThatHaveSentAnOrder`,
`BooksOnDisk.ASimulatedExchangeStopsIfALedgerIsAheadOfIt`.

**Cost.** Up to four small records a second. An adapter that has sent an order can't start again with an empty folder.
