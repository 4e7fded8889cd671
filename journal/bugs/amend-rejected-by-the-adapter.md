# An amend that the venue took was told as rejected

**Found by** a review, and the third way by [the seeded venue](../seeded-venue.md).

**How it showed.** In three ways, a client heard `amend_rejected` though the venue had replaced its order.

1. A last fill with neither ClOrdID nor Price came on the drop copy ahead of the Replaced. It ended the order, and the amend with it.
2. The venue held an amend for 15 s while its gateway ended. The adapter rejected it to close the login, and the venue then took it.
3. A reset lost the Replaced, and the order ended before a status had shown its terms. The client then heard of fills beyond the only limit that it knew.

**Cause.** The adapter answered for the venue whenever it had to move on.

**Fix.**

1. Such a fill waits up to 0.5 s, until the venue has answered or has ended the order. Holding it would have stopped the account for a common race. The first try booked it at once as an
   outside trade, and gave it to its order later. That made three rows of `export fills` of one execution, for 8 of 31,828 fills in a run under faults.
2. The login closes with the order on its former terms, and the drop copy says that the amend is pending. Its outcome follows there. Cancelling the order when the venue takes the
   amend was [tried before](abandoned-amend-cancels-order.md), and costs the client an order that it wanted.
3. An end that has the amend's OrderQty and Price, and not the former, accepts it.

**Test.** `VenueNames.ALastFillThatOvertakesAReplacedIsBookedOnceAndToldAfterIt`, `VenueNames.AnAmendThatOutlivesItsLoginIsToldAsTheVenueTakesIt`, `ModelVenue.*`.

**Cost.** Such a fill is up to 0.5 s late. If the order session is silent for longer, the amend is still rejected, though its order has filled whole either way. Two races are still told as a rejection, and the order is cancelled at
once: a venue takes an amend after it has reported the order as filled, or an amend crosses a bust and is to no more than had filled with the busted lots.
