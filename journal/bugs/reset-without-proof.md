# The daily reset could wipe trades with no word

**Found by** a review, and an outside test.

**How it showed.** A drop copy that was cut shortly before `reset_at` got no answer to its Logout, and reset at the next call. A venue that closed connections
out of hours got a reset on every fourth call, and one might be its first of the morning. Either wiped the trades that were queued.

**Cause.** Sending the Logout counted as leaving in step. Three unanswered Logons counted as a refusal, though nobody was listening.

**Fix.** Only the venue's answer in sequence, or its orderly close, allows the reset. Otherwise the old numbers are tried first, and a venue that has started anew
by then is a loss. Unanswered Logons lead to a reset of the drop copy only if the last was made while the order session was logged on, and that reset raises an alert.

**Test.** `DropCopyGaps.AnUnansweredLogoutExcusesNoReset`, `DropCopyGaps.AVenueThatAnswersNoLogoutGetsItsResetAtTheSecond`,
`DropCopyGaps.AVenueMayAnswerALogoutByHangingUp`, `DropCopyGaps.AVenueThatIsShutGetsNoResetUntilItHasBeenSeenOpen`.

**Cost.** One more call in those cases. A drop copy that opens later than its order session, and just between a refused call and the reset 0.25 s after it, still loses its
queue, with the alert.
