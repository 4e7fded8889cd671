# The kernel delivered an order seconds late

**Found by** an outside test.

**How it showed.** After a cut of 4 s, an order reached the venue and traded 5 s after a kill was in force.

**Cause.** An order counted as sent once the kernel had it, and that retries for 10 s, even after a close.

**Fix.** The order session's socket gives up 400 ms after its first retransmission, and a hang-up discards what is
unacknowledged. The order stays charged until the venue has been asked.

**Test.** `VenueSession.AnOrderIsNotDeliveredAfterACut`.

**Cost.** A cut of over half a second with a message in flight costs a new Logon.
