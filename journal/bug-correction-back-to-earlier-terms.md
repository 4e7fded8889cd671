# A correction back to earlier terms was dropped

**Found by** a review.

**How it showed.** A venue that gives corrections their trade's ExecID corrected 10 lots to 8, to 9, and to 8 again. The books kept 9, with no alert.

**Cause.** Such a correction is named by its terms, so the third was taken for a copy of the first.

**Fix.** If its TransactTime is over a second from the first's, and the trade now has other terms, it is held and its account is stopped. It is not booked,
as it may be a late copy with a time of its own. With no TransactTime it still counts as a copy.

**Test.** `Matrices.ACorrectionBackToEarlierTermsUnderOneIdIsNoRepeat`.

**Cost.** An operator has to settle it.
