# After a reset, a reject ended another order

**Found by** an outside test.

**How it showed.** A venue reset the order session without a Logout, and then rejected one order. An older, sound order
was cancelled.

**Cause.** A reject was matched by its RefSeqNum, and the requests from before the reset were still kept by number.

**Fix.** A reset forgets them, and the session gets in step again. A BusinessRejectRefID counts before the number.

**Test.** `VenueSession.ARejectAfterAResetNamesNoRequestFromBeforeIt`, `Matrices.ARejectGoesByItsNameRatherThanItsNumber`.

**Cost.** None.
