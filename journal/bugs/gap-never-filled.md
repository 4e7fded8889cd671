# Orders were approved while a session had an open gap

**Found by** an outside test.

**How it showed.** A drop copy message was garbled each time it was sent, and the outside trade behind it was never read.
There was no alert, and the account spent its room twice.

**Cause.** A session stayed in step, and any message counted as a sign of life, even one that had to wait behind a gap.

**Fix.** New orders are refused while either session has a gap, and there is an alert after 2 s. Cancels still go. When
a reset is due or `reset_on_logon` is set, it resets after 10 s.

**Test.** `VenueSession.IsNotPromptWhileAGapIsOpen`.

**Cost.** A garbled message refuses the venue's orders for one round trip.
