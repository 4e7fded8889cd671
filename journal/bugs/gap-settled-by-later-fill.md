# A fill with no time could settle a gap that it was never in

**Found by** a review.

**How it showed.** An overdue fill with no TransactTime, made after a gap in the drop copy, counted as the message that was skipped. Accounts traded again without the lost trade.

**Cause.** A missing time is zero, which is before any gap's end.

**Fix.** Only a fill that has a time counts.

**Test.** `Matrices.AGapIsNotSettledByAFillThatMayBeLater`.

**Cost.** At a venue that gives no times, or marks its resends PossResend, an operator dismisses each gap.
