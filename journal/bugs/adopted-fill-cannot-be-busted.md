# A fill that the drop copy brought first could not be busted after an amend

**Found by** an outside test.

**How it showed.** The drop copy had no ClOrdIDs, and the venue gave an amended order a new OrderID. The bust was held as being of an unknown trade.

**Cause.** A fill of our own is also known by its order and ExecID. One that came as an outside trade didn't get that key once its order was known.

**Fix.** A trade gets it from its first copy that names the order.

**Test.** `Matrices.AnAdoptedFillIsFoundUnderItsOrdersNextOrderId`.

**Cost.** None.
