# The venue had more of an order than was charged

**Found by** an outside test.

**How it showed.** A fill of 600 of 1,000 was busted and booked anew. The order ended here, with 400 live at the venue. A last fill freed the charge of an unanswered amend, and 20,000 traded on 10,500. After a dismissed fill of 40, an amend of 100 went out as 140, and a client whose whole fill was dismissed heard "cancelled". A Canceled for a replaced ClOrdID ended the amended order.

**Cause.** Busted lots count as filled, and no fill's LeavesQty was compared with what was left. An order's end frees its amend's charge. Lots that the client never heard of were added to an amend's total.

**Fix.** A trade whose CumQty agrees with the books, and whose LeavesQty is beyond the charge, cancels its order. An ended order with a larger unanswered amend stops its account. A dismissed fill is told, at the order's limit if need be, and an order with untold lots takes no amend. The end of a replaced name is asked about. The adapter's own cancels now have a cause.

**Test.** `Uncharged.*`.

**Cost.** The stop reaches the gateways a few milliseconds after the fill that frees the charge.
