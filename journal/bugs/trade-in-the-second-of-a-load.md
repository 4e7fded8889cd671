# A trade in the second of a load, or with a slow clock, counted twice

**Found by** a review.

**How it showed.** A trade that the statement had was booked on top of it, if it was stamped in the load's own second, or after the time that the operator's machine gave the load.

**Cause.** Both times were rounded down, and a tie counted as later. The load's time came from one clock, which nothing checked.

**Fix.** A tie is held. The adapter notes by its own clock when it told the load's tool that all was at rest, and the later of the two times counts. The venue's lead over that clock was known already.

**Test.** `Late.AnOutsideTradeIsHeldUnlessItsTimeOrDateIsAfterTheLoad`, `Late.AnOperatorsSlowClockDoesNotMakeTheLoadEarlier`.

**Cost.** An outside trade in the rest of the load's second is held.
