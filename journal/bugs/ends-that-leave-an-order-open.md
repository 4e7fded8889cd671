# Reports that read as ends freed orders that were open

**Found by** reading the adapter against FIX 4.4's order state matrices.

**How it showed.** With equity of 20,000, two bids of 12,000 filled. The venue had told of a replace as Canceled and then Replaced. The same followed from a Canceled
for the former OrderID, and from the rejection of a repeated order with no OrdRejReason. An order that was given up as unknown, and whose cancel was then refused as open, rested uncharged.

**Cause.** Each report was judged alone, by its ExecType. Only one wording of a replace was doubted: Replaced first, and then Canceled under the former ClOrdID.

**Fix.** `placed_orders_doubts.cpp` has one rule: a charge is freed only when nothing that the venue has said leaves the order open. An end under an unanswered amend is kept in the ticket, and counts
when the amend is refused. An end with any former name, and a rejection of what the venue has taken, are asked about. A refusal or a pending status that shows an ended order open stops its account until it is cancelled.

| Also tried | Why not |
| --- | --- |
| Ask about every end that was not asked for. | Each expiry at the close would need an answer from a venue that is logging out. |
| Doubt only the former OrderID, once the amend is accepted. | Seeded game 331: a fill on the drop copy accepted the amend, and the order session then brought Canceled under the new ClOrdID and the same OrderID. So an OrigClOrdID raises the doubt too. |

Reading for the rule found one more: a cancel reject for the amend in force, as for its repeat, ended the whole order.

**Test.** `FalseEnds`, `EndBeforeItsReplace`, `EndAfterItsReplace` and `ModelVenue.NoWordingOfAReplaceOrARepeatFreesAnOpenOrder`. Every seeded game now checks, at each end that its client is told, that the venue has nothing open.

**Cost.** A true cancel that crosses an amend is told after the amend's refusal, and no longer before it. An amended order's cancel by the venue can take one more round trip.
