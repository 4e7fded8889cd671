# A nameless fill after its order's end stops the account

**Found by** an outside test.

**How it showed.** An order for 20 had 18 filled. Its last 2 filled and the 18 were busted, while the order session was reset and the drop copy, which has no ClOrdIDs,
lagged. A status with a CumQty of 2 ended the order, and the fill was then booked as an outside trade. The position was right, but the order waited for
that fill with an alert, its account stayed stopped, and its client was told of no fill that stood.

**Cause.** An order is found by its OrderID only while it is open, as venues use those again. The 18 that were booked hid that a fill was missing.

**Fix.** None has been tried. An ended order would have to answer to its OrderID for the rest of its business date. `venue end` frees the account.

**Test.** `NamelessFillOfALostAnswer.ReachesAnOrderThatAStatusHasEndedAheadOfABust`, expected to fail.

**Cost.** None.
