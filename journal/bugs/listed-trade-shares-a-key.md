# A listed trade was given to another order

**Found by** game 219,926 of the seeded venue with gaps.

**How it showed.** An order for 4 was told of two fills of 4, and the position was 4 too high.

**Cause.** A trade with no ClOrdID had been booked as from outside. The venue's list gave it its order's key, but not its order. With ExecIDs of three bytes, two orders' keys may be equal, and the other order then adopted it.

**Fix.** A report that is only compared gives no key.

**Test.** `ModelVenue.AListedTradeIsNotTakenForAnotherOrders`.

**Cost.** None.
