# A last fill that overtook a Replaced raised a false alert

**Found by** a review.

**How it showed.** A drop copy with no ClOrdIDs brought an order's last fill ahead of the Replaced for its new price. The filled order was then said to be open on terms
that were given up. It was cancelled, and its account was stopped until the order session caught up.

**Cause.** Any report under a later name reopened an ended order, whatever its quantities.

**Fix.** One that shows no more lots than are booked only renames the order. The client still hears that the amend was rejected, and then that the order filled.

**Test.** `Matrices.AReplacedThatANamelessLastFillHasOvertakenRaisesNoAlert`.

**Cost.** None.
