# A nameless fill after its order's end stops the account

**Found by** an outside test.

**How it showed.** An order for 20 had 18 filled. Its last 2 filled and the 18 were busted, while the order session was reset and the drop copy, which has no ClOrdIDs,
lagged. A status with a CumQty of 2 ended the order, and the fill was then booked as an outside trade. The position was right, but the order waited for
that fill with an alert, its account stayed stopped, and its client was told of no fill that stood.

**Cause.** An order is found by its OrderID only while it is open, as venues use those again. The 18 that were booked hid that a fill was missing.

**Fix.** An ended order answers to its OrderIDs until the business date changes, for 12 hours at most. Only a trade with no ClOrdID finds it so, and only within its quantity and limit.

**Test.** `NamelessFillOfALostAnswer.ReachesAnOrderThatAStatusHasEndedAheadOfABust`, `VenueNames.AnEndedOrderLosesThemWithTheDay`.

**Cost.** A venue that gives the OrderID to an outside order within those hours, in the same account, instrument and side, had that trade told to the wrong client, as a review found. Now a fill that is stamped over 2 s after the venue's own report of the end, whose count lacked nothing, is an outside trade (`Unread.AnOrderIdThatIsGivenAgainTellsTheFormerClientNothing`). With no TransactTime, nothing tells the two apart.
