# A nameless trade under another of its order's OrderIDs stops the account

**Found by** an outside test, and a review.

**How it showed.** The venue's drop copy has no ClOrdIDs, and it gives an amended order a new OrderID. A fill came there ahead of the order's answer, the order was
amended, and a reset of the order session lost that session's copy of the fill. The position was right, but the order waited for its fills with an alert, its
account stayed stopped, and its client never heard of the fill. At such a venue a reset can also leave a bust under the new OrderID held as "not known".

**Cause.** A [kept fill](nameless-fill-after-lost-answer.md) is claimed only under the OrderID of the status that counts it, and a ticket keeps one OrderID.

**Fix.** An order keeps all of its OrderIDs for the day, and claims the kept fills at each answer, and not only when a count shows that some are missing.

**Test.** `NamelessFillOfALostAnswer.ReachesItsOrderThoughAnAmendHasChangedItsOrderId`, `VenueNames.AFillAndItsBustFindTheirOrderUnderAnyOfThem`.

**Cost.** If a reset loses the order's first answer too, and an amend has replaced that OrderID by the next status, no report ever ties the two. Such a fill is still booked as an outside
trade, and its account is stopped with an alert until `venue end`.

**Why no reading of the reports ends that.** The adapter sees a nameless fill of 4 under W, and a status with CumQty 4 under X. Either W was this order, or W is an outside order of the same account and this
order's fill has yet to come. The two look the same, and in the second the position is 4 short, so the stop is right. Only holding every amend until its order's first answer would prevent it. That
costs each early amend a round trip at every venue, for a safe stop at a rare kind of venue after a reset, so it was not built.
