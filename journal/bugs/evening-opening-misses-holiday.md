# A day that stayed one behind raised no alert

**Found by:** an outside test.

**How it showed:** A firm that opens each day on the evening before forgot a holiday, and an option traded the
day after its last.

**Cause:** The clock was looked at only in `open-day`, where 19:00 on a holiday is no different from a late
start of that day.

**Fix:** Shard 0 alerts once an open day's date is over by six hours in UTC. It refuses no order, as a clock
is only a witness.

**Test:** `DateAlert.*`.

**Cost:** A cluster that is left open overnight gets the alert too.
