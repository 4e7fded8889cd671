# A day that stayed one behind raised no alert

**Found by:** an outside test.

**How it showed:** A firm that opens each day on the evening before forgot a holiday, and an option traded the
day after its last.

**Cause:** The clock was looked at only in `open-day`, where 19:00 on a holiday is no different from a late
start of that day.

**Fix:** Shard 0 alerts once an open day's date is over by six hours in UTC. It refuses no order, as a clock
is only a witness.

The hour of the last opening tells the two apart, though. If that was on the eve, `open-day` asks for the date from two hours
before that time of day. A holiday that was opened on its own eve, with no command after it, still has only the alert.
Restricting what the clock says has expired was dropped: one leader's wrong clock would stop the closes of every option that ends that week, and no order could undo it.

**Test:** `DateAlert.*`, and `Calendar.AFirmThatOpensOnTheEveIsAskedOnTheEveningOfAHoliday`. `BusinessDate.KnownIssueAnOptionEndsThoughNobodyClosesItsLastDay` is expected to fail.

**Cost:** A cluster that is left open overnight gets the alert too.
