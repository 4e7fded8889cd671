# An order that only its venue knew was called dead

**Found by** an outside test. It needs `send_before_saving = true`, and is open in part.

**How it showed.** An adapter crashed within a save of an order, and the order's gateway ended before the adapter was back. The venue acknowledged it 6 s late, or gap-filled its reports, or left out the Account. The client was told that the order was over, its charge was freed, and it filled beside a second one: 1,200,250 of margin on 1,000,000.

**Cause.** The gateway's login is closed once the order session is in step, and its list then has only the orders that the venue has told of.

**Fix.** A Pending New counts as telling. A login stays open while an order whose reports have no Account is being cancelled. No order goes ahead to a venue that has rejected the request for its list.

**What is open.** A venue that says nothing of an order in time, or whose only word of it has no ClOrdID. Silence proves nothing, so a whole fix must ask:

- The gateway's journal has each acknowledged order. The ledger could pass those that the adapter's books lack with its request to close, and the adapter ask the venue about each by name.
- For the others, the venue's next expected MsgSeqNum says how many messages it got beyond the last that was saved. A login could stay open until that many are accounted for, and go to an operator after a while.

**Test.** `Ahead.OneThatIsOnlyPendingThereIsListedToo`, `Ahead.OneWhoseReportsNameNoAccountKeepsItsLoginOpenUntilItIsCancelled`, `Standby.NoOrderGoesAheadToAVenueThatWontListThem`. The two `Ahead.KnownIssue*` are expected to fail.

**Cost.** The setting stays off by default, so an order still waits for one save.
