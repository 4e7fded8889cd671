# Busted lots came back to life at the venue, with no charge

**Found by** an outside test.

**How it showed.** A replace after a bust reopened the busted lots. And when the order session resent an old fill, an
order that its bust had reopened was taken as ended. Neither was charged, or reached by a kill.

**Cause.** An amend's quantity, and the check of the venue's figures, counted undone lots as filled, while the venue no
longer does. Any end was believed of a reopened order.

**Fix.** An amend leaves those lots out, and so does the check of an answer or a restatement. An end that counts more
than stands is not believed.

**Test.** `Matrices.AnAmendDoesNotBringBustedLotsBack`, `Matrices.AResentFillDoesNotEndAnOrderThatItsBustHasReopened`.

**Cost.** An answer that a bust overtakes may cancel a sound order.
