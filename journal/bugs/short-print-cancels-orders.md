# A bad print of one second cancelled resting orders

**Found by** an outside test.

**How it showed.** A holding printed 10 for 100. A second later the holder's good-till-cancelled bid in another stock was cancelled for a deficit.

**Cause.** Cancelling waited 5 s only if prices had moved since the run. But a likely deficit is run first, so the run was at the print.

**Fix.** It also waits if the holdings had moved that far within the last 5 s, or if the price of a holding or an order is in doubt.

**Test.** `PassingMove.APrintOfThreeSecondsInAHoldingCancelsNothing`, `PassingMove.APrintOfThreeSecondsInABidsNameCancelsNothing`.

**Cost.** After a real move of 2%, a deficit's cancels come 5 s later. The account is stopped, and the alert logged, at once.
