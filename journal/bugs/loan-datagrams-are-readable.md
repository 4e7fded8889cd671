# Loan datagrams could be read on the way

**Found by:** a review.

**How it showed:** They left the machine signed, but with account numbers and amounts in the clear.

**Cause:** They are UDP, outside the TLS of all other links.

**Fix:** What goes by socket is encrypted with XChaCha20. The keyed signature is the nonce, so it needs no
counter and the size is the same.

**Test:** `Couriers.NothingCanBeReadOnTheWay`.

**Cost:** One pass of the cipher over about 100 bytes at each end, also on the check's thread; not measured.
Mailboxes in shared memory are as they were.
