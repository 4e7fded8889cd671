# An outside order ended with more filled than its trades, in silence

**Found by** a review.

**How it showed.** A Canceled report with a CumQty of 5 and no LastQty, of an order for which no trade had come, changed nothing.

**Cause.** Only immediate orders and reports with a LastQty were compared, since a first attempt had held orders that filled before the founding or under a former OrderID.

**Fix.** A day order's trades are all of today, so its end is compared, as is any end with a DayCumQty. A Replaced or Restated report carries the count to its OrderID, as FIX's CumQty runs on through a replace.

**Still open** for an order that outlives the day and has no DayCumQty, and once 24 hours have had over 500,000 trades. Its trades may then be older than all that is remembered, and holding each such end would stop sound accounts every night.
An outside test then showed sound accounts stopped by fills from before the founding, and by a cancel under a new OrderID. So an end also passes on a snapshot's day, if the founding position can explain it before the first night, or if it has an OrigClOrdID and the day's outside trades on its side add up to as much.

**Test.** `Unread.SoIsOneOfTodayThatHasNoLastQuantity`, `Unread.AnOutsideOrderKeepsItsCountThroughANewOrderIdAndABust`.

**Cost.** An outside day order whose fill was booked by hand is held once more at its end.
