# A kill that could cancel nothing exited with 0

**Found by** a review.

**How it showed.** With an adapter that had lost its books, `kill --cancel` said that orders might be live, and exited with 0.

**Cause.** The code said only that the kill was in force. For an exchange that is away that is enough, as the cancels are repeated until it is back.

**Fix.** An adapter that can't use its books leaves a note in its folder. A kill with unconfirmed cancels looks for one, and exits with 3.

**Test.** `VenueTest.ItRefusesToRunOnBooksThatAreOutOfDate`.

**Cost.** From another machine, or before the adapter has tried to start, it still exits with 0 and the warning.
