# A cluster that was founded on a snapshot booked that day's trades again

**Found by** a review.

**How it showed.** A shadow cluster goes live by a snapshot. The new cluster's first Logon collected the day's trades, which the snapshot had.

**Cause.** The files had only a date, which stands for that day's start.

**Fix.** A snapshot of a cluster with an adapter states its time in `as_of.csv`, and a firm's own files may. The drop copy's proved time begins a minute before it.

**Still open** for midday files that don't say so: they can't be told from the morning's. Three ways were weighed, and none was built.

| Way | Why not |
| --- | --- |
| Hold each trade from before the first start. | That is the ordinary midday start on last night's files. The morning's trades would each need a `correct`. |
| Hold those from before the files were last written. | A copy to another machine changes that time, and so does a fix of one row. It would hold the same sound mornings, and by chance. |
| Refuse a first start during the files' day, unless they state a time. | It is the only sure one, but it refuses every first start that the manual describes, for a fault that few have. |

**Test.** `Founding.NoTradeOfAMiddaySnapshotIsBookedAgain`.

**Cost.** Trades of the snapshot's last minute are held.
