# A kill's cancels made the adapter drop a venue that read slowly

**Found by** an outside test.

**How it showed.** With 3,000 cancels at 200 a second, the order session was aborted several times.

**Cause.** The short TCP timeout that keeps orders from arriving late also applies to a full window.

**Fix.** It is short only while an order or amend is unacknowledged.

**Test.** `VenueSession.OnlyAnUndeliveredOrderMakesItImpatient`.

**Cost.** Up to three more system calls for an order; not measured.
