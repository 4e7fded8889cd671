# Old or empty books passed the adapter's check

**Found by** an outside test.

**How it showed.** An older copy ran at its second start, or after one failed read of the saved refusal. Empty books ran
if there had been no fill. Forgotten orders then outlived a kill.

**Cause.** The check used the drop copy's length at the latest start, which the venue's resends had lengthened. A read
error counted as no refusal. And an order leaves nothing on a drop copy.

**Fix.** The length is saved until its shard has confirmed. A read error stops the start. The first order puts an event
on shard 0's drop copy.

**Test.** `BrokerTest.TheVenuesResendsDoNotMakeOldBooksLookWhole`,
`BrokerTest.EmptyBooksDoNotPassForOnesThatHaveSentAnOrder`.

**Cost.** An adapter that has sent an order can't start again with an empty folder.
