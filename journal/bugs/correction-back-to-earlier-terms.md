# A correction back to earlier terms was dropped

**Found by** a review.

**How it showed.** A venue that gives corrections their trade's ExecID corrected 10 lots to 8, to 9, and to 8 again. The books kept 9, with no alert.
A second bust of a reinstated trade was dropped too, and a second correction of an outside trade's side or account.

**Cause.** Such a correction is named by its terms, so the third was taken for a copy of the first. A first fix told them apart by TransactTime, which may be missing or the same.

**Fix.** One that would change the trade is held, and its account is stopped. It counts as a copy only if it has its namesake's time, and the latest correction is over a second later.
It is not booked, as the other session may only be lagging. That session then goes on to the correction that stands, which settles the held one.
Once a bust or correction has been dismissed, the operator may have booked it by hand, so later ones of that trade are held too.

**Test.** `OwnExecId.*`, `Matrices.ACorrectionBackToEarlierTermsUnderOneIdIsNoRepeat`, `Matrices.ASecondCorrectionUnderOneIdThatChangesNoLotsIsNoRepeat`.

**Cost.** An operator has to settle it. A session that lags by two such corrections raises an alert, and stops the account until it has caught up.
