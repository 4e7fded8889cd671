# An ExpireTime was given its date in UTC

**Found by** an outside test.

**How it showed.** With the business date a day ahead of UTC, a FIX order that expired in ten minutes was an `invalid_order`.

**Cause.** Its last day was the time's date in UTC, which can be an earlier business day. A `close-day` could so cancel it too soon.

**Fix.** The last day is the date in the zone furthest ahead, and never before the business date. The time itself ends the order.

**Test.** `FixOrdinary.NoBusinessDateEndsAnOrderBeforeItsExpireTime`.

**Cost.** At a simulated exchange, such an order may rest a day longer if its gateway stays down.
