# A desk that a load respelt lost its controls

**Found by** an outside test.

**How it showed.** The clearer wrote `Equities` for `equities`, and an order of 500 passed a limit of 5. The control was still listed, and could not be
lifted.

**Cause.** A load checked only for leaving a killed desk, and a command could name only a desk that had accounts.

**Fix.** Leaving a desk that has controls for a new one needs confirming. A desk that has a kill or controls can be named without accounts.

**Test.** `Night.RespellingADeskThatHasControlsNeedsConfirming`, `Days.ADesksRulesCanBeLiftedOnceItHasNoAccounts`.

**Cost.** None.
