# Any gap of a drop copy stopped the firm until a day's trades were listed

**Found by** an outside test of the change that widened the list from five minutes to 24 hours.

**How it showed.** After a reset, every account was stopped for 23 s while the venue listed 20,000 trades. Trades of an earlier gap, which an operator had booked by hand, were held again.
And a trade was still missed if it was older than the list, or in `quiet_hours`.

**Cause.** One list served two ends: proving the gap's own time, which orders must wait for, and finding trades that were reported long after their time.

**Fix.** The gap's own time is asked for first. The time since the last load is then searched, and that search is in the bookmark. Only that venue's orders wait for its last 24 hours. Letting them go on was tried, and an outside test had 90,000 approved on 5,000. A gap in `quiet_hours` is searched too, but needs no answer.
The link remembers the gaps that it left to an operator. It first passed over listed trades from within them, which [lost a late one](late-trade-in-a-settled-gap.md).

**Still open.** A trade that is reported in a gap is passed over if its time is before the last load or before the last 500,000 trades. In the first case, a list can't tell it from one that
the statement has, and each gap would have to list the day before the load too, ahead of the drop copy's new trades. The next statement mends it. For the second, a fingerprint of each forgotten trade would do, but that is a stored row for every trade of the day. Holding all that can't be matched would stop a busy firm at each reconnection.

**Test.** `Inquiry.*`, and `ModelVenue.ThroughGapsTheLedgerHasTheVenuesPositionOrStopsTheAccountAndSaysWhy`, which found that an unanswered question about one gap kept an earlier gap's search from ever ending.

**Cost.** That venue's orders are still refused for as long as the day's list takes. A lost trade that is over a day late stops its account only when the search reaches it. A venue gets up to three questions for a gap.
