# Over a caller's own connection, an amend escaped a kill and a credit limit

**Found by** a review.

**How it showed.** By reading: a killed trader's order is amended under no name, or a reduce-only order loses that mark under a full credit limit. Both were approved.

**Cause.** The check knew nothing of the order that an amend replaces. The agent does, and rejects such an amend before it leaves. But a caller with its own connection has sent it by then.

**Fix.** In that mode every report passes through the check's thread, so the check keeps each open order's trader and mark itself.

**Test.** `OwnConnection.AKilledTradersOrderIsAmendedUnderNoName` and `NoAmendPassesACreditLimitNorOneThatDropsReduceOnly`.

**Cost.** In that mode, a table for `ring_records` orders and a look-up for each. The check allocates if more such orders are open.
