# A restated order rested uncharged

**Found by** an outside test.

**How it showed.** A venue restated an order from 10 lots to 20, and filled 10. The other 10 stayed at the venue, charged nowhere.

**Cause.** The adapter passed over ExecType D.

**Fix.** An order that is restated to more lots or a worse price than is charged is cancelled, with an alert. Its fills are booked.

**Test.** `Matrices.ARestatementBeyondItsChargeIsCancelled`.

**Cost.** The account is stopped until the cancel is confirmed.
