# A cancel that was held up ended later orders

**Found by** an outside test.

**How it showed.** After an exchange was paused, a kill from before the revive, the close of the day before, or an
outdated trim cancelled a new order.

**Cause.** These cancels name an account, and said nothing of when they were decided.

**Fix.** Each drop copy batch has the exchange's clock, from which the leader dates its cancels. One touches no order
that arrived later.

**Test.** `Cancels.ALateOneSparesTheOrdersThatCameAfterItWasDecided`.

**Cost.** An order that arrives within a network delay of the decision waits for the next repeat, 200 ms for a kill. The protocol changes,
and version 4 of an exchange's books has each order's age.
