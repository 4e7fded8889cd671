# Accounts traded on after the drop copy had lost a trade

**Found by** an outside test.

**How it showed.** A venue gap-filled an outside trade that needed 95,000 of an account's 100,000. There was an alert,
and 90,000 more was approved.

**Cause.** A lost trade names no account, and most reconnections have a gap fill for heartbeats. So nothing was stopped.

**Fix.** The drop copy counts the skipped messages against those that the venue is known to have sent. Its
ResendRequest says which of our TestRequests it has read, and so has answered. That count is synced before each
TestRequest, and survives a crash. The few heartbeats of a dead line pass if the venue still resends an older report.
Anything else is held as a report that stops every account until it is dismissed, or until as many overdue fills of
our own orders have come.

Two ways to get the trades come first. A report that came ahead of a gap is booked even if the gap fill covers it. And
with `reset_on_logon`, a drop copy tries its old numbers before it resets.

The allowance for heartbeats could hide a trade, and [has gone](../proving-the-drop-copy.md).

**Test.** `DropCopyGaps.*`, `Matrices.AGapIsSettledByAsManyOverdueFills`, `Matrices.AGapInTheDropCopyStopsTradingUntilItIsDismissed`,
`VenueTest.AGapThatNothingExplainsStopsEveryAccountUntilItIsDismissed`.

**Cost.** One sync for each TestRequest on the drop copy, which is every 0.75 s while it is quiet. The firm stops for an
operator after a restore, and after each break or crash at a venue that insists on a reset. The adapter's bookmark is longer; the earlier form still opens.
