# A nameless fill never reached its order if a reset lost the answer

**Found by** a review, with random orders and faults at a venue whose drop copy has no ClOrdIDs.

**How it showed.** The order session broke and was reset before it brought an order's New, or a Replaced with a new OrderID. The drop copy's fill was booked as an outside trade,
so the position was right. But the order waited for its fills, with its account stopped, and its client heard of none. After `venue end` the client was told Rejected.

**Cause.** Only the order session's copy of a trade could give an outside trade to its order, and the reset had lost that too.

**Fix.** Such a fill is kept if an order of its account, instrument and side waits for an OrderID. When a status gives that OrderID and counts more than is
booked, the kept fill stands in for the lost copy.

**Test.** `NamelessFillOfALostAnswer.*`.

**Cost.** The adapter's books hold up to 4,096 such fills. One that is older than those, or from an earlier business date, still needs `venue end`.
