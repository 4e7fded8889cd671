# A load wiped out a correction in silence

**Found by** an outside test.

**How it showed.** A trade that was booked with `correct` after the close was gone after the statement, with no check.

**Cause.** Only fills counted as the night's bookings.

**Fix.** Corrections, moves and exercises count too.

**Test.** `Night.FilesThatLackACorrectionMadeSinceTheCloseNeedConfirming`.

**Cost.** None.
