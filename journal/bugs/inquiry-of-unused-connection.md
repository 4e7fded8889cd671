# An id that was called absent was later approved

**Found by** an outside test.

**How it showed.** Its owner was then told that it was absent too.

**Cause.** The gateway vouched for any connection that was not open, also one that it had yet to open.

**Fix.** It vouches only for those that have been.

**Test.** `Switchboards.ItDoesNotVouchForAConnectionThatIsStillToCome`.

**Cost.** None.
