# Four ways in which the adapter lost sight of an order's terms

**Found by** an outside test.

**How it showed.**

1. A broker's desk raised a bid from 100 to 9,000, and said Replaced on the drop copy alone. It rested uncharged.
2. After a restore, an order that the venue listed as Done for day or Pending stayed there, beyond a kill.
3. After 100,000 more orders, a bust was not told to its client, and the lots that it put back rested uncharged.
4. A fill with no ClOrdID overtook a Replaced. The client was told that its amend was rejected, and the order was cancelled.

**Cause.** Only a restatement on the drop copy led to a question, and only by its ClOrdID. Only an open order could be an
orphan. Orders were forgotten in the order of their end, filled or not. And a fill with no name was taken to be under the former terms.

**Fix.** Any replacement beyond the charge is asked about, by OrderID too. A pending or parked order in the venue's list is an orphan.
100,000 more orders with fills are remembered, and a bust of an older one raises an alert and cancels what it puts back. A
fill whose figures add up to a larger amend accepts it.

**Test.** `Matrices.AReplacementOnTheDropCopyIsAskedAboutIfItIsNotCharged`,
`Matrices.AListedOrderThatTheBooksLackIsCancelledThoughPendingOrParked`, `Matrices.AFilledOrderOutlastsTheUnfilledOnesThatFollow`,
`Matrices.AFillWithNoNameThatShowsALargerAmendAcceptsIt`.

**Cost.** Up to twice as many ended orders in a checkpoint. A new kind of event, `listed`.
