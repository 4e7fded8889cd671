# Orders in no books stayed live, and sound ones were cancelled

**Found by** an outside test.

**How it showed.** `venue cancel-orders` sent a wrong maturity or side, ended before the venue's list did, and logged on beside a running adapter. After a restore, nothing said that the venue had listed no orders. With `send_before_saving`, a gateway's pause of 0.7 s at a takeover cancelled its orders.

**Cause.** The cancel was built from an event's form of the terms. Silence passed for the list's end, and a refused question for an absent adapter. A gateway got 0.3 s to repeat its orders.

**Fix.** One function builds that cancel. TotNumReports and LastRptRequested are read. The probe is a Ping. A start with a reset and no list raises an alert. A gateway gets its lease.

**Test.** `Orphan.*`, `OrderList.*`.

**Cost.** An order whose gateway is really lost stays live for a lease longer, with its account stopped.
