# A mass cancel missed an order on its way from another gateway

**Found in** the manual, which gave it as a limit.

**How it showed.** With one gateway's link to the exchange 200 ms late, a mass cancel through another reported success, and an order that had been approved before it came to rest.

**Cause.** Each login is ordered, but nothing orders one against another.

| Option | Outcome |
| --- | --- |
| The exchange cancels late arrivals by their expiry, which dates their approval | Not built. That date is up to a few milliseconds early, so it would take orders that follow the report. |
| A second pass over all other logins, once their orders have arrived | Built first. It took a new order that a client sent through another gateway on seeing its cancel: `CancelTable.Stands` failed in two of its cases. |
| Each gateway names its last serial, and is swept up to that | Chosen. |

**Test.** `MassCancelInTransit.*`.

**Cost.** The report waits for a round trip to every gateway, and each exchange gets one more request for each. If a gateway is down, or began within
half a lease term, the report takes that long. One that can't be reached is swept whole.

**A second way.** A FIX order waits in its gateway until its ClOrdID is saved, and the gateway told it as arrived all the same. With two keepers slow for 0.15 s, five of five such orders
rested after the report. What has arrived now ends below the first order that waits. `Holdbacks.AWaitingOrderIsNotToldAsArrived` failed before.
