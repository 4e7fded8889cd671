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

**Cost.** Such a fill is up to 0.5 s late.

## The rest of its kind

Three races were left: the answer was over 0.5 s behind the last fill, the venue took an amend after it had reported the order as filled, or the amend was to no more than had filled, busted lots included.

**Fix.** An order's end no longer answers its amend. That waits for the venue's answer, or for an end in a report of its own, which a status request brings after a second. An amend that the venue took is always
told as `amended`, and ends its order if the fills have reached its quantity. Whatever the venue then has open is uncharged, so it is cancelled and its account is stopped meanwhile.

Keeping the order charged instead would need a second quantity in every gateway and client, for lots that are cancelled at once.

With the seeded venue's excuses gone, 162 of 16,000 games still had a wrong answer. In each a reset had lost the Replaced, and a bust had crossed the amend. The totals that stood in for the answer were compared with
the amend less all lots undone so far, though the venue had been sent another figure. The books now keep what was sent, and no CumQty accepts an amend that a bust has crossed.

**Test.** `VenueNames.AnAmendThatCrossesABustIsToldAsTheVenueTakesIt` and the four that follow it, `ModelVenue.OnlyTheVenueSettlesAnAmendThatCrossesABust`, `FixOrders.AReplacementThatCrossesABustEndsItsOrder`.
